# Third audit of the promises

It covers the engines, planner, scheduler, forecast, checkpoints and etcd handling that replaced those of 313fcf2. The
auditor (a model) had written none of the system. A first round used a build from shortly before b3e3158, here called
the trial build, a second 3b52167, and a shorter third e29ef38. None showed a wrong value or lost data. There are five findings.

## Promises

[promise-audit.md](promise-audit.md) maps the promises of the brief and of docs/guarantees.md to the checks of
tests/cluster/history_checker.py. This audit added:

| Promise | Check |
|---|---|
| No job stalls silently | No job is `running` for 30 s with the same layer, finished runs and recovery count |
| `--memory` bounds a worker | Peak resident memory, sampled twice a second |
| A failed accounting check or a crash is not hidden by a restart | All warnings and recovery reasons in the daemons' logs |
| The worker with the most failed links is isolated | `worker_isolated` events against the cut links |
| `points` does not depend on threads, memory, workers, `keep_operator`, an extension or a refusal | Differential test |
| Error bars miss under 1% of values, and never by 3 times | State vectors of fresh problems |

## Separate machines

Five virtual machines of 4 cores, three with etcd and a coordinator, kept their data and logs on a loop-mounted ext4 file
system. A sixth ran 11 clients:

- Seven submitted each of the six night families in four forms: 1e6 terms; a list of three cutoffs; a tolerance; and 2.4e6
  to 3.7e6 stored terms, above the size from which addends are rounded. About half of the jobs left the choice of workers to
  the scheduler. References came from `paulimesh run` with 2,500 MiB.
- Two ran the workload of history_recorder.py, with its refusals.
- Two ran lifecycle_recorder.py on disordered, Floquet and Hubbard circuits.

A seeded schedule shuffled 21 kinds of fault, 5 to 9 s apart:

| Target | Faults |
|---|---|
| Processes | Workers killed at any time, in a save or in a restore; the leader killed or paused; one worker, all workers or a machine paused |
| Power (the file system is shut down without a flush) | One machine; all; all, with one disk erased |
| Disks | One erased; a flipped bit in each data file above 1 KiB; two full for 14 s; one frozen for 22 s; the leader's frozen for 36 s |
| Links between workers | One cut from two others; one from all for 36 s; two from three |
| All links | One machine cut off; the three etcd machines cut from each other |

| Run | Build | Worker limit, peak (MiB) | Faults | Jobs | Requests (unanswered) | Recoveries | Violations |
|---|---|---|---|---|---|---|---|
| 1 | trial | 400, 402 | 22 | 412 | 15,648 (1,257) | 127 | none |
| 2 | trial | 224, 221 | 21 | 411 | 15,729 (942) | 94 | finding 2 |
| 3 | 3b52167 | 224, 223 | 22 | 491 | 16,575 (879) | 120 | finding 4, one job |
| 4 | 3b52167 | 320, 320 | 13 | 451 | 11,195 (464) | 79 | finding 5, one job |
| 5 | e29ef38 | 320, 324 | 17 | 369 | 11,472 (628) | 118 | none |

An extended job counts twice. In run 1, wrong paths in the injector left files undamaged and kills untimed, and power losses
took part of the logs. Progress responses of tolerance jobs were not checked, since they show an earlier cutoff. With 224 MiB,
runs restarted for lack of memory 74 and 83 times, but none was refused for it. Runs 4 and 5 ended before all kinds were drawn.

## One machine

| Test | Trial build | 3b52167 |
|---|---|---|
| test_seeded_faults.py | 96 of 120 (finding 1); then 60 of 60 with the default port range | 250 of 250 (200 seeds) |
| Differential test | 133 jobs; 618 comparisons identical, 13 refused for memory | 168 jobs; 765 identical, 18 refused for memory |
| Error bars of 21,267 values and 297 derivatives | 21 values missed, by at most 1.2 times; no derivative | the same |
| 55 reproductions of the faults of 313fcf2 | 54 pass | 54 pass |

On e29ef38, 210 of 210 seeded tests (168 seeds) and the same 54 reproductions passed.

The differential test drew night families with scaled angles, and Hubbard, Heisenberg and Ising models with gradients, cutoff
lists, branch cutoffs and weight limits. It compared `run` with five threads and `keep_operator`, with little memory, with up
to four workers through a kill or a drain, with `extend`, and with a refusal and `resume`.

The error bars come from 160 jobs of 12 qubits with a tolerance or three cutoffs: central spin, cluster, Kitaev,
Dzyaloshinskii-Moriya, long-range XY, t-V, ANNNI and PXP models. The median error is 3% of its bar.

The failing reproduction compares a tolerance job's `values` with those of its reported cutoff. That field now holds the
estimate, and with `uncorrected_values` the script passes. One passing script had its expected arithmetic version raised to 3.

## Findings

1. **`cluster up` failed in one test of five** where the kernel's ephemeral ports begin at 16384: its own ports were taken. Fixed in
   d22e451; the seeds of 3b52167 ran with that range.
2. **A split between workers isolated all five**, so that even jobs of one worker paused. An isolated worker's reports still
   counted against its peers. Since 542cc40 workers remained available in run 3, but two of its three cuts isolated one more
   than necessary.
3. **Spreading caused a refusal.** An Ising chain with 1.3e6 stored terms ran alone in 140 MiB, but was refused at 40% of its
   peak on two workers of 200 MiB. It succeeds there since 4d0ad53. **The kind remains:** on 3b52167, four of 168 jobs that
   `run` finished within at most 118 to 266 MiB were refused on two or more such workers.
4. **A cancelled job's progress had another state.** `/progress` returned the previous result unchanged: `refused` after a
   cancelled resumption, and `succeeded` after a cancelled extension. It needs no fault, and 313fcf2 says `cancelled`.
   Fixed in e29ef38.
5. **A job of 1 MB was refused for memory** at its first failed allocation, while other jobs filled its three workers. That
   breaks the fourth promise; `resume` gave the right points. From reading the code, `handle_capacity_error` takes a run to
   have been alone if it failed two steps after the last shared one, but that step is the last reported one, which lags when
   steps are shorter than a heartbeat. 313fcf2 has the same rule. A directed test on one worker did not reproduce it.
   **It is not fixed in e29ef38.**

## Changed tests

Every removed or changed line of a test or benchmark check from 313fcf2 to 3b52167 was read, except in the deleted test and
benchmark of round groups' own data structures and in the benchmarks' report and calibration programs.

| Change | Verdict |
|---|---|
| test_stored_formats.py | Follows the rule that older jobs are recomputed; adds operator digests and previous results |
| round_group_test.cc, now three files for orbit rounds | Same jobs and tolerances. **No successor bounds the message phases** |
| The scheduler's `GrowingJobsNeitherDeadlockNorRunOutOfMemory`, `GrowingJobCompletesItsResizes` and `OnASlowNetwork...` | Same limits; they follow planning from a forecast and restarting instead of moving |
| The Hubbard sweeps' check values | Reproduced: a cutoff 500 times finer gives -6.6414 and -14.3191, and the tolerances are 1.15 times the errors of 0.2.0 |
| Balance policy | New tests for a new policy; the end-to-end limit of 1.25 is unchanged |
| `SlowWorkerGivesTermsToTheOthers` | New since 313fcf2, and then narrowed to orbit rounds |
| Save schedule | Adds the limits of 60 s and 5%, but **checks the cost only at the end**. A save of 10 s may come after 110 s, at 9% |
| test_memory_limit.py | **Loosened** from 60 to 64 MiB. At 60 MiB, 313fcf2 succeeds and 3b52167 refuses; it needs 61 or 62 |

## Not tried

More than five workers; distributed operators above 1e7 stored terms; packet loss, delay and clock skew; old disks, destroyed machines
and rolling upgrades on separate machines; `check_leader_losses`, whose intervals the schedule did not record; the limit of
60 s on repeated work; the coordinators' memory limits; sanitizer builds. The schedule and the two generators are not in the
repository.
