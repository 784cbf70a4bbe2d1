# `make test` as one dependency graph

## Problem

Four serial phases took 32 to 43 minutes on 32 processors. The fault scripts ran last, nine at a time, on a machine that
was otherwise idle. `journal/test-time.md` has the earlier measurements.

The times below are processor times on a Xeon at 2.8 GHz with a load average of 70 to 240.

## Scheduling

- **Adopted:** `SCHED_IDLE` for compilers, clang-tidy and compute tests. A waking process preempts them, and the kernel
  treats their processors as idle. `nice`, which an earlier version used, does neither.
- A policy ranks processes only within one autogroup. Idle compilers of another session, with its own autogroup, took a
  full share, while those in the session of the fault scripts finished 2 batches in 3 minutes. So no background stage
  calls `setsid`.
- Daemons call `setsid`, so on a full machine each outweighs the whole session of make: 2.4 s of clang-tidy took 38 s
  beside ten fault scripts on six processors. Two locks and `FAULT_JOBS` therefore bound the load of the normal policy.
- **Rejected:** disjoint processors. They change the default thread count, and leave processors idle.
- 348 scripts ran ten at a time on six shared processors, with at least 107 processor minutes. Three failed, all while
  they still computed: those of bugs 111, 124 and 234. The first and the last now run in the final phase, with the 15
  whose verdict has a narrow time limit. Bug 124's starts 48 workers, which would disturb that phase.
- The 1,082 system tests of the release build passed in 816 s, six at a time on six processors, beside an idle ASan
  build. The sanitizers' system tests are therefore the longest stages, and have different locks.
- No complete `make test` was timed for this entry. Its output ends with each stage's times.

## Work

| Option | Measured alone | Decision |
|---|---|---|
| Three earlier releases as unity builds at `-O0` | 14.6 minutes for 34befef | Rejected; used once to record fixtures |
| `paulimesh_other_release`: the coordinator and two sources with other version numbers | Not timed | Adopted |
| Three times the cutoff under TSan, in 14 cases | `CachedBranchesSendNoKeys`: 50 s, against 307 s in `test-time.md` | Adopted |
| A lower `min_spread_term_count` with it | One case sent no branch, since the planner has a fixed threshold | Rejected |
| One OpenBLAS thread in the system and Python tests | Six cases of `test_correlators.py` on six loaded processors: 3.3 s, against 73 s with six threads (single runs) | Adopted |
| Smaller operators in tests of memory limits | Not tried: fixed buffers would decide them | Rejected |
| A precompiled header with `-fpch-instantiate-templates` for clang-tidy | 3 sources: 24.7 to 22.2 s | Rejected |
| clang-tidy on unity batches | Parsing is 75% of its time | Rejected: nothing else compiles each source alone |

The wheel is now a unity build too. Otherwise the two packaging tests would miss the release build's cache.

## Replacements of the scripts that needed earlier releases

Each passes, and failed in a build with its fix reverted.

| Bug | Replacement | Reverted |
|---|---|---|
| 9 | The records of the fixture 0.2.0, restarts without identity markers, and a deleted blob | the disk's vote in `etcd_join_check.cc` |
| 51 | A fixture of 313fcf2 | `is_older_job` in the OpenQASM reader |
| 164 | A fixture of 34befef | `bounds_order` for arithmetic 3 |
| 167 | `paulimesh_other_release` | `counts_toward_capacity` |
| 195 | The key `history` is deleted | `is_rebuilt_from_same_store` |
| 243 | `paulimesh_other_release`; compares the arithmetic version too | `fetch_current_result` |
| 443 | `paulimesh_other_release` | `check_daemon_releases` |

The two scripts of bug 462 showed their symptom with `paulimesh_other_release`. Bug 134's lost only its `--control`.
No script runs daemons of a release before 0.6.0 any more, since rolling upgrades from those are not supported.

## Slow scripts that can join

These passed once, in 15 to 120 s on the loaded machine, and take about 3 processor minutes together. They stay `slow`
until they have passed repeatedly: those of bugs 435, 442, 447 (two), 448, 456, 494, 500 (two) and 502. The others were
not timed.

## Plan: a clock and failpoints

1. A `Clock` in `src/base` with `get_time`, `sleep_until` and a condition wait. A test in `tests/repository` forbids
   `steady_clock::now` outside it, with a list of exceptions that only shrinks.
2. `Leader`, `Election`, `EtcdMember` and `StepLoop` take it. `SimulatedCluster` advances it when all are blocked, and
   checks deadlines and fairness by seed. The scripts that wait out 30 to 120 s move there first.
3. Named failpoints, which an environment variable arms to pause or exit, and which log an event. They replace the sleeps
   that aim at a window, as in bug 221's script.
4. A script is retired only when its replacement fails with the fix reverted.

## The first whole run

`.ci/run` in a fresh clone of f6ffbe5 took 29 minutes on 32 otherwise idle Ice Lake cores, with the release executable and part of the
sanitizer builds in ccache. That misses the 20 minutes. The stages used about 590 processor minutes, so 18 minutes are the limit
of any schedule: fault scripts 149, compute tests 85 under TSan and 55 under ASan, clang-tidy 79, the ASan build 77, the TSan
build 44, and the system tests 86. The ASan executable was ready only after 15 minutes, since the fault scripts outrank its
compilers, and the ASan tests and clang-tidy wait for it.
