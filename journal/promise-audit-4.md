# Fourth audit of the promises

It covers the changes since 34befef: asynchronous exchanges, background planning, the term store's layout, the eviction of
caches, orbits at large angles (arithmetic 4), scheduler sizing, the refusal rule and the repair of etcd keys. The auditor (a
model) had written none of the system. No test showed a wrong value or a hang. Of six findings, one lost data; three are fixed.

The trial builds are 1c2270e (run 1) and 66963af. The fullest round ran on 01c8592. The last commit that changes the
product is 82ee7b0 (4a0e960 adds only a test). It got the whole fault run and all seeds, and shorter versions of the other tests.

## Promises

| Promise | Check (functions are in tests/cluster/history_checker.py) |
|---|---|
| 1. A saved layer is on two machines | `check_saved_layers`; `check_disk_audits` in the seeded tests |
| 2. Results are bit-identical | `check_identical_points`, `check_kept_operators`, the differential test |
| 3. No term is dropped silently | `check_accounting`; all warnings and recovery reasons in the logs |
| 4. Only growth beyond capacity is refused, and never for a cache | `check_refusals`, the differential test, the spreading test |
| 5. With too many machines lost, the job pauses | `check_pauses`, `check_outages` |
| No job stalls silently | `check_completion`; no job is `running` for 30 s with the same layer, finished runs and recovery count |
| `--memory` bounds a worker | Peak resident memory |
| Accepted jobs, results, cancellations and deletions survive; a request id creates one job | `check_acceptance`, `check_final_states`, `check_priorities`, `check_deletions`, `check_listings` |
| Nothing is confirmed without a quorum; revocations hold | `check_quorum_losses`, `check_tokens` |
| The loss of the leader interrupts no job | `check_leader_losses` in the seeded tests |
| A flipped bit in an etcd key is repaired | Key test |
| Symmetries do not change values | Angle test |

## Separate machines

The clients and the 21 kinds of fault are those of [the third audit](promise-audit-3.md#separate-machines), on five machines of
2 cores. Each night family ran with 1e6 terms, three cutoffs, a tolerance, and 2.4e6 to 3.7e6 stored terms. Two families with
large angles were added: a Hubbard model with U dt near 2.9, and a kicked Ising model. With enough memory, the largest jobs take
66 to 398 MiB. The logs were on the disks that hung or filled.

| Run | Commit | Worker limit, peak (MiB) | Faults | Jobs | Requests (unanswered) | Recoveries | Violations |
|---|---|---|---|---|---|---|---|
| 1 | 1c2270e | 320, 319 | 23 | 372 | 17,354 (1,201) | 130 | none |
| 2 | bf41337 | 224, 226 | 24 | 251 | 15,550 (1,755) | 112 | none |
| 3 | 01c8592 | 256, 256 | 23 | 318 | 15,655 (908) | 122 | none |
| 4 | 82ee7b0 | 224, 222 | 22 | 493 | 17,566 (1,247) | 123 | none |

An extended job counts twice. In the second half of run 3, each machine also delayed its packets by 1 to 3 ms, lost 0.2%,
duplicated 0.5% and reordered 1%. In run 4 the night jobs had three priorities, and 76 attempts were suspended.

## One machine

| Test | Trial builds | bf41337 | 01c8592 | 82ee7b0 |
|---|---|---|---|---|
| test_seeded_faults.py (250 tests are 200 seeds, new for each commit) | 60 of 60 | 250 of 250 | 250 of 250 | 250 of 250 |
| Differential: jobs; identical comparisons; false refusals | 109; 489; 2 more jobs (finding 3) | | 142; 656; 0 | 39; 175; 2 (finding 3) |
| Spreading, 96 to 128 MiB: refused jobs | findings 1 and 3 | | 0 of 16 | |
| Spreading, 64 to 80 MiB | finding 1 | | 3 of 42 (finding 5) | 0 of 7 |
| Angles: jobs that match (those with orbits) | all 2,531 (322) | all 779 (110) | all 2,637 (344) | all 205 (26) |
| Keys: repaired flips | 29 of 30 (findings 2, 6) | 30 of 33 (finding 4) | 28 of 28 | 8 of 8 |
| Night jobs on 70 workers, which relay messages | 2 of 3 identical | | 8 of 8 | |

- The **differential** test is that of the third audit, plus large angles, on four workers of 140 or 200 MiB. No comparison
  differed. A refusal is false if `run` finishes the job within one worker's limit; the third audit had 4 in 168 jobs. On
  01c8592, 77 of 84 jobs also had the bits of 34befef. The other 7 are Hubbard and kicked Ising jobs that now store 3 to 8 times
  fewer terms. One of six machines' logs could not be fetched; its jobs are not counted, and on 01c8592 were not seen.
- The **spreading** test lowers a job's cutoff until it nearly fills one worker, and submits it with `resources.workers` of 1 to
  4, and without. It counts the jobs that succeed on one worker and are refused on more.
- The **angle** test draws rings and chains of up to 7 qubits, and adds multiples of pi/2 to their angles. It compares values
  (to 2e-3) and derivatives (to 1e-2) with state vectors, exports with those of `"symmetry": false`, and the first values with
  the bits of a shorter job.
- The **key** test flips one bit of a random key on all members, restarts the coordinators, and reads all results, operators
  and the job list. For the last 3 flips on bf41337 and all later ones, etcd held 20 MB more, which lengthens the leader's scan.
- The 70 workers shared 2 cores. One trial job reached the test's timeout of 200 s at layer 385 of 400.

## Findings

1. **Planning caused refusals**, also in 34befef. A job that succeeded on one worker of 64 MiB was refused on two to four, at
   layer 0 with one term. The planner's samples were not charged, and its `std::bad_alloc` counted as the step's. Fixed in a66527c.
2. **A flipped bit in `paulimesh/cluster` replaced the store id.** The leader wrote a new record before its scan found the old
   one. It then ignored the workers' files, and `result --wait` of a finished job did not return. Fixed in ffe66b8.
3. **The cache of parsed jobs caused refusals**, also in 34befef. It kept a finished job for 2 s, so the second of two equal
   OpenQASM jobs was refused on idle workers of 128 MiB. That case is fixed in bf41337. **The kind remains:** on 82ee7b0, two
   OpenQASM jobs that were resumed right after a refusal for `partition_capacity` were refused for memory on workers of 140 MiB.
   From reading the code, `JobCache::load_job` keeps earlier revisions of the same job, and a running job cannot evict an entry.
4. **A flipped bit in the prefix of a manifest's key lost a kept operator.** A new leader loaded the job without its manifest,
   and deleted the files before its scan repaired the key. Fixed in 01c8592.
5. **Spreading still caused refusals on 01c8592. No commit addresses this.** Hubbard jobs of 5e5 to 7e5 stored terms that succeed on one worker of 72
   or 80 MiB are refused in some runs with `resources.workers` of 2 or 3. It was not seen when the scheduler chose the workers.
   An example is the open 8x8 model with U = 28.671743404244904, 15 steps of 0.1, `Z27` and the cutoff 9.615384615384615e-5, on two
   workers of 2 threads and 80 MiB. The cause is not known. Since b573795, which saves memory in small workers, two of the three
   jobs succeeded in 10 of 10 runs. That may only have moved the limit: the 7 new jobs ran on a busy machine and were smaller.
6. **A flipped bit in a worker's key undid its drain** in one of seven flips. The worker registered with the leader that had
   loaded without its record. **Not fixed.**

## Changed tests

The diffs of the existing tests from 34befef to 82ee7b0 were read, apart from moved files and a renamed helper.

| Change | Verdict |
|---|---|
| test_memory_limit.py, from 64 to 50 MiB; the bytes of a rounded pair, from 10 to 7 | Stricter |
| Message phases, `SlowWorkerGivesTermsToTheOthers`, the cost of saves at every step | Close the three gaps that the third audit listed |
| `RefusalTest.Memory` has a lower limit, since the job fitted the old one | Same assertions |
| `MessageFaultTest` repeats a run that ended before the selected message | As strict: every injected fault must throw |
| `NightTest` has a refitted workload, and expects one recovery for each lost attempt | Same limits, but its figures are not comparable with earlier ones |
| `CachedBranchesSendNoKeys` excludes a new plan, and asserts that no term moved | Same limit |
| Two exchange tests no longer set `batch_term_count` to 2,000 | They now cover the default batches instead |
| `CorrectionTest` no longer runs arithmetic 1 | Such programs are never computed |

## Not tried

More than five separate machines; distributed operators above 1e7 stored terms; clock skew; old disks, destroyed machines and
rolling upgrades on separate machines; flipped bits in token keys; error bars; the limit of 60 s on repeated work; the
coordinators' memory limits; sanitizer builds. The fault schedule and the generators are not in the repository.
