# Bug 469: an empty cluster confirms jobs below the mount points

- **Found by:** A model tester.
- **Symptom:** All machines start before their mounts. An empty cluster starts and confirms jobs, which the mounts then
  hide.
- **Cause:** With every disk missing, the directories equal those of a first start, and the supervisors took that for one.
- **Fix:** Creation is explicit. `machine init` writes `creation-token` into one member's directory, and empty members form
  a cluster only if one of them reports a valid token. The member deletes it when it votes. `cluster up` writes it in a new
  directory, and renews one that a failed call has left. Members with data never look at it, so existing installations need
  no step. A member publishes its bootstrap nonce only after it has seen a token, so that the supervisors of 0.6.0 form no
  cluster during a rolling upgrade either.
- **Tests:** `empty_cluster_confirms_jobs_below_mounts.py`, `test_cluster_creation.py` and `CreationToken.*`.

## Options

| Option | Outcome |
|---|---|
| Wait for the mounts of `/etc/fstab` | Was in 0.6.0, and is deleted. It missed mount units, scripts and symbolic links, and blocked a first start beside a `noauto` entry |
| `machine start --initialize` | Rejected. The flag can stay in a unit or a script, and then fires below the missing mount |
| `credentials` writes a token | Rejected. It needs no new command, but the credentials lie on another disk than the data, and the service may be unable to delete it |
| A request to running supervisors, as `cockroach init` | Rejected. It stores nothing, but must follow the starts, so the batch script and every test would need a retry loop |
| A token on each etcd machine | Rejected: three commands. All members must respond and be empty in any case |
| A token without an expiry | Rejected. After `machine init` before the mount, and again after it, the first token stays below the mount point |
| A token for one hour of this boot | Chosen. A disk is mostly missing after a reboot, and the hour covers an unmount. It uses no wall clock |

`machine init` fails if data exists, so it cannot stay unnoticed in `ExecStartPre`: the second start would fail.

## What stays

- The comparison with the other machines' disks (`find_bootstrap_obstacle`) no longer decides whether a start is the first.
  It names the cause when a `name` or a role has changed, where the advice to run `machine init` would be wrong, and it
  refuses that command.
- `below-mount` and the copy after a late mount stay. They concern members that have joined below a mount point, which the
  cluster survives without an operator.
