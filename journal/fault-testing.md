# Checking the promises from recorded histories

## Problem

Directed tests cover the failures that their author imagined. The promises also have to hold for overlapping faults at
arbitrary moments, and on real machines where the test does not control the processes.

## Design

Recorder, injector and checker are separate. The recorder and the checker need only the standard library and a
`cluster.json`, so faults can come from anywhere. The oracle for values, steps and refusals is `paulimesh run` with one
thread. The norm identity is also checked without an oracle. The tests were written independently of the
coordinator and the worker.

- Faults at random times rarely hit a checkpoint write or a commit, which last milliseconds. The injector therefore
  follows the logs and strikes on an event. In seeds 0-199, 1,197 of the 1,200 faults struck in the phase that the seed chose.
- A client cannot see a layer that is committed with one copy, unless that disk is lost within the next milliseconds.
  The injector therefore pauses all workers and counts the copies of each committed manifest.
- A fault budget (one worker that loses data, one etcd disk at a time) keeps every history inside the guarantees, so
  that every job must finish and no check needs an exception.

## Runs

Three or four workers, two clients and six faults for each seed, on 8 cores of a machine with a load average near 100.

| Run | Result |
|---|---|
| Seeds 24-123, first complete cluster | 7 failed, all in `check_saved_layers` |
| Seeds 0-199 at e2582ed | All passed, in 723 s: 2,395 jobs, 66,439 requests (7,417 unanswered), 1,467 recoveries, 372 refusals, 106 paused jobs, 856 disk audits |
| Seeds 200-299, after the launcher fixes of f6e8d7c | All passed, in 365 s: 1,229 jobs, 32,759 requests, 689 recoveries |

The five of the seven failures that were examined had one cause. A new leader answered status requests for a parameter
sweep before it had loaded the finished runs, and showed the `saved_layer` of another run. No data was lost, but clients
saw a saved layer go back. Directed tests found that a restart of the whole cluster was not counted as a recovery, that
`{"user": 5}` got a token, and that the worst-case exchange was refused at 257 bytes per term because its buffers did not
shrink. All four were fixed in the system. The worst-case job then used only 65% of its 96 MiB, so its limit was lowered
to 80 MiB to keep memory nearly full.

The seeds missed one launcher bug that a separate review found: on an idle cluster, etcd could forget a promotion in a
crash. The seeded clusters are never idle.

## Planted bugs

Each was a temporary patch, selected by an environment variable, and ran on seeds 0-4 (0-7 for the fencing bug).

| Promise | Bug | Seeds that failed | Checks |
|---|---|---|---|
| Saved | Commit with one copy | 5 | `disk_audits` |
| Saved | The manifest is not written to etcd | 2 | `saved_layers` |
| Saved | Recovery ignores the checkpoint | 5 | `saved_layers` |
| Identical | Restored values are rounded to float | 5 | `identical_points` |
| No term dropped | Restored steps lose their truncated weight | 5 | `accounting`, `identical_points` |
| No term dropped | Half of the checkpoint chunks are skipped | 5 | `pauses`: the job fails instead of returning values |
| Refusal | The capacity is exceeded by 60 terms | 5 | `refusals` |
| Pause | A paused job returns its partial values | 0, then 2 | `pauses` |
| Pause | A job without workers is shown as running | 1 | `outages` |
| Pause | A paused job never resumes | 1 | `completion` |
| One job for each request | The request id is ignored | 5 | `acceptance`, `listings` |
| Accepted jobs survive | A new leader skips active jobs | 3 | `acceptance`, `listings` |
| Results survive | The final record is not written | 2 | `final_states` |
| Fencing | No lease check and no comparison in etcd transactions | 2 | `final_states`, `saved_layers` and three more |
| Tokens | Revocation does nothing | 5 | `tokens` |

Planting exposed two weak tests. The recorder rarely asked for a result during a short pause; it now does whenever it
sees one. `test_paused_leader_is_fenced` passed without fencing, apparently because its cancel request was forwarded to
the paused leader and ran there on waking; it now waits for the next leader first, and fails with that bug.
Starting etcd members from their disks in index order makes `test_write_survives_on_one_etcd_disk` lose its job.

## Not covered locally

Network partitions, packet loss, slow disks and the loss of unsynced writes. A full disk is simulated with
`RLIMIT_FSIZE` (EFBIG), not ENOSPC.
