# Tombstones and catalog versions

## Problem

A leader deleted every file of its store that no record named. Whenever etcd held less than had been confirmed, that
destroyed results. Two rules had patched it: keep earlier terms' files until all etcd members have voted (bug 194), and
keep those of skipped terms for 30 days or 100 leaders (bug 500). The first stopped saves (bug 520), and the second missed
bug 508. Both are deleted.

## Which files need a tombstone

A final operator that a crashed leader never committed and one whose record was rolled back are the same bytes under the
same name. So either garbage stays or results go, and the design has to make that garbage rare.

| Option | Why not |
|---|---|
| A number in each job's record, below which unreferenced files are dead | It needs no key and no expiry. But an outdated store that recomputes the job raises the number, and deletes the later history's operator |
| A tombstone for each attempt | A write for each attempt was bug 510. It also misses the operator of an attempt that ran during the copy |
| A tombstone for every file | After a power loss during a save, the incomplete layer would stay, and fill disks that hold two layers: bug 520 again |
| Workers mark a file before it is confirmed | A round trip and a sync for each result |
| **Chosen:** tombstones with exact names, and a mark in the names of intermediate saves | See the limits |

Periodic saves and attempts write no tombstone. A deletion, an extension and the end of a job with batches on workers add
one write to a transaction that exists anyway. The mark is on the disposable files, so that files of earlier releases
count as results. A leader also deletes the unreferenced files of its own and adopted attempts and uploads, whose whole
history it has seen.

A refusal at the step of a periodic save keeps that save as its operator, which is common where each step is saved.
Once a worker reveals a missing write, intermediate saves of the earlier terms therefore need tombstones too.

Old tombstones are deleted oldest first, beyond 10,000 entries if all workers are up and beyond 100,000 otherwise.
Deleting them as soon as all workers have complied would be smaller, but a forgotten worker or an old disk would then
return with unknown files.

## Detecting an outdated catalog

Each transaction that changes a job, a manifest or a token also puts the key `catalog`: the term and the leader's write
count. That is one operation for each transaction, not for each attempt. Heartbeat replies carry the durable version,
and workers store it at most once a second.

- A single counter is not enough: an outdated store that runs before the witness returns passes it. So the cluster's
  record has the final count of each of 200 terms.
- The transaction ids of `paulimesh/history` would need no key. But they also count elections and worker records, so a
  copy that lacks nothing of value would stop the cluster.
- Waiting for all workers before a confirmation would add 4.5 s to each fail-over that loses a worker. The leader waits
  for half.
- A forced start gives etcd a new cluster id, which counts as acceptance. Otherwise the documented recovery would need a
  second command. A change of hosts counted too, until [bug 1008](bug-1008-changed-hosts-accept-outdated-data.md).
- The stress report proposed a journal on the workers, from which records could be rebuilt. That is a replicated append for
  each confirmation, and was not built: the files are kept, but only the latest etcd data or a backup names them.

## Limits

- A final operator or an upload stays as unknown if it was written but not committed when the leader changed, and its
  attempt was not adopted, as in a power loss of all machines. It goes with its job, or by `catalog discard`.
- If no worker has stored the missing writes, the outdated side runs. It deletes no unknown result, but its own tombstones
  apply: an extension there deletes the operator that the other side still names. The rule of bug 194 had kept that one.

## The size of a job's record

A reference to a batch takes 125 bytes, so about 12,500 exceeded etcd's 1.5 MiB, and the leader retried that write for
ever. Separate keys for the references would lift the limit, but each reader of a finished job, and backups, would have
to join them. A job now fails at 8,192 batches, which normally have 2 to 4 MiB each: about
16 to 32 GiB of results in one document. `take_write_batch` also counted only the first write of an atomic group, which a
small tombstone before a large record would have turned into the same fault.
