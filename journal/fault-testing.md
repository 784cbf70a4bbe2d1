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
| Seeds 0-199 at fc73913, run once by the reviewer, 14 at a time on 32 shared cores | All passed, in 375 s: 2,469 jobs, 78,977 requests (7,226 unanswered), 1,426 recoveries, 377 refusals, 97 paused jobs, 802 disk audits. 1,196 of 1,200 faults struck in their phase; one seed showed no recovery |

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

## Review of changed tests

A reviewer (a model) who had written neither the code nor the tests read every change to `tests/cluster`, and ran the
earlier versions of the memory, replacement, gradient and index ceiling tests on 0acd1d8.

| Change | Evidence | Verdict |
|---|---|---|
| Memory limit from 96 to 80 MiB, after the check that the peak exceeds 70% had failed | That check fails at both limits (66.3 and 55.8 MiB), because buffers grow with the limit. Without the slow receiver, the job is refused at 52 and 56 MiB and succeeds at 60 to 72 | No fault hidden, but memory was never nearly full. The limit is now 60 MiB with the same checks, and the job must be refused at 52 MiB. It passed 4 of 4 runs. A second reviewer (a model) found it stricter, and it passed 8 of 8 runs there |
| Wait for repair before the second machine is lost | Without it the job never ends (3 of 3): the second loss comes seconds after the first, which the guarantees exclude | The wait is right, but it read the disks instead of the status that operators are told to wait for, and that **hid a fault**: a new leader reported `under_replicated_job_count` 0 while files had one copy. The count is now null until it is complete. The test waits for the status and then checks the disks |
| The supervisor's log is deleted at each start | The teardown searches these logs for sanitizer reports | Weaker. Earlier logs are now kept |
| Gradient job from 0.5 to 0.2 s; index ceiling job from 20 to 6 repetitions | The earlier sizes pass. The assertions are unchanged, and fail if the crash or the refusal misses the job | As strict |
| A sixteenth of the terms under sanitizers | Release builds keep their sizes and capacities, except for 1,489 instead of 1,500 in one test. Under TSan, seeds 0 and 1 still had 13 jobs, 15 recoveries and a refusal | Accepted. The sanitizers see only small operators on a cluster |
| Frame header from 48 to 56 bytes | The header had gained a timestamp | Correct |
| Six faults for each seed, the fencing test's wait for a leader, results of paused jobs, two more history checks | | Stricter |
| `PAULIMESH_TEST_TIMEOUT` | Its default is the earlier 180 s, and neither the Makefile nor CI sets it | As strict |

## Full disks

The seeds simulate a full disk with `RLIMIT_FSIZE` (EFBIG). `test_full_disk.py` and one deployment test use a tmpfs
(ENOSPC), and are skipped where user namespaces are disabled. The cases with supervised etcd members were run once.

| What is full | Outcome |
|---|---|
| The workers' disk, in blocks or in inodes | Saves are delayed with a message. Killed workers restore from the full disk, and the values are identical |
| The disk of a whole local cluster | The etcd members exit, and requests get 503. Once there is space, `cluster up` continues every accepted job |
| One or all three supervised machines | Their etcd members exit, and return by themselves once there is space. The job is not restarted |
| A machine whose daemon is restarted meanwhile | **Fault**: `processes.json` kept the old process id for good. The write is now retried |
| A machine or local cluster that is being started | The command fails and names the file. This counts as a lost machine, and is documented |

## Packages

Built from 0acd1d8 and run outside the checkout. The Debian package was installed with apt in a minimal Debian 12 root,
where three supervisors ran as the user `paulimesh`. The wheel was installed in a new virtual environment, where
`cluster up` started three workers. In both, the `points` of `examples/hubbard.json` equalled those of `paulimesh run`.
The unit file was not run under systemd.

## Not covered locally

Network partitions, packet loss, slow disks and the loss of unsynced writes.

## Runs after the changes to leader adoption and scheduling

| Commit | Run | Result |
|---|---|---|
| 930b241 | Seeds 0-59 | All passed |
| 9a22ca1 | `tests/cluster`, then seeds 0-59 with their 15 lifecycle seeds | All passed |
| d16e5bb | The same together | 206 of 209 passed. Lifecycle seeds 16, 20 and 40 got status 500 for an export whose holders had just crashed |
| 45044d7 | The 15 lifecycle seeds, after 2ac5f98 made that status 503 | All passed |

Reading the new deletion checks showed one more fault: a repeated revocation or deletion got status 404 while the first
was not durable, so a new leader could restore the token or job. `test_repeated_deletion_is_not_confirmed_without_quorum`
fails on ceb99fb, and passes since 1381ebb.
