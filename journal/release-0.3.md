# Compatibility and changed tests of 0.3.0

## Programs of earlier releases

The examples, the job and Python blocks of the manuals, both tutorials, and the tests of the Python package and the commands
of 09dfcf8 and 313fcf2 ran against the new package and binary. All examples and tutorials work. Each failing old test
compares something that the changelog lists as changed, or the list of subcommands. The changelog had lacked three of these:
OpenQASM 3 stays source text in `build_job`, plots show estimates, and an exact exponential needs a bound time.

`tests/cluster/rolling_upgrade.py` passed from 09dfcf8, 313fcf2 and 34befef, with 45, 51 and 48 jobs.

## Second reading of changed tests

The reader, a model, had written none of the changes from 313fcf2 to 34befef, and read each that removes or alters an assertion.

| Change | Verdict |
|---|---|
| The priority test uses the API instead of ten client processes | The assertions are the same, and `test_jobs.py` covers the command. Neither version proves that the extension read its record first; the time for that is now 0.2 s |
| The tolerance against a baseline binary is the change from doubling its cutoff, not 5e-3 | Chosen after three failures, so it is no independent evidence. The candidate cannot influence it, and the fixed check values still apply. Accepted |
| The cost of saves was checked only at a run's end | **It hid a regression.** The restored test showed 11.9% against its limit of 10%. The interval is now at least ten times the cost, which gives 9.1%, and 373 instead of 261 s of repeated work in that model |
| The test of a slow worker covered only orbit rounds | **It hid a fault.** Streamed rounds kept their map even with a worker five times slower. The planner is fixed, and the test covers both paths |
| The memory test rose from 60 to 64 MiB | The job now needs less; the limits are 50 and 42 MiB, with the same assertions |
| No test bounded the message phases of orbit rounds | `orbit_exchange_test.cc` bounds them again |
| Later: `RefusalTest.Memory` has a lower limit, because its job came to fit the former | The assertions are the same. Accepted |
| The fault seeds had orbit and streamed jobs, but exported and extended only streamed ones | They now do both |
| No fixture had a job of the present arithmetic | That of 0.3.0 has, and its jobs must continue from their checkpoints |

## Failures of the first complete run

| Failure | Cause | Change |
|---|---|---|
| `CachedBranchesSendNoKeys`: 13.2 bytes for each pair under load | Unequal busy times caused a new plan in the measured steps. Injecting such times gives 12.9 bytes instead of 5.2 | The test turns off the reaction to times, keeps its limit, and checks that no term moves |
| `PlanFollowsWorkersThatChangeBeforeTheSpread`: imbalance 1.31 | The job was too small for a pilot, so the test never ran a background plan | Cutoff 8e-5, which has one: 1.02 to 1.12 in 200 runs, with the same limit of 1.25 |
| A run of 6 s that was 89% complete restarted for a job of a higher priority, in 2 of 4 trials | Young runs count as cheap to restart | A higher priority now suspends them; 6 of 6 trials keep the progress |

**Not fixed:** without a pilot, the former job of 375,000 stored terms ended at an imbalance of 1.25 to 1.33 in 3 of 92 runs.
