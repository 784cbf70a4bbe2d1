# Bug 450: the parses of jobs failed small runs for memory

- **Found by:** CI, in one run of `tests/faults/capacity/resident_check_fails_other_run.py`, the script of bug 125.
- **Symptom:** "worker worker-0 cannot hold the run: 45773706 bytes of memory are required and the limit is 44040192
  bytes", for a run that needs 1.2 MiB. The run was restarted. The limit is the worker's budget, not the resident check.
- **Cause:** An instrumented build showed that parsing a sweep of 3,000 points takes 12 of the worker's 42 MiB, and keeps
  0.4 MiB. No reservation covers that, and a sweep is parsed again whenever it has had no run on the worker while another
  job was loaded. Two such parses beside the runs exceed the budget. A parse had no shortage handler, and that of a run
  knew only of other attempts, so whichever allocated next failed. The new charges of pilots and of the error estimator
  were the first guess, but the parses alone explain the numbers.
- **Fix:** A run that lacks memory first waits for the parses in progress. A parse that lacks memory releases all of it,
  and is repeated when there is room, one at a time. Within its attempt's reservation, it stops an attempt that overran.
- **Tests:** `ParseShortageTest`, and `tests/faults/capacity/job_parses_fail_small_runs.py`, which failed in 6 of 6 runs
  before and in none of 39 after. The script of bug 125 did not fail in 16 runs before or in 124 after. With three sweeps
  of 4,500 points, it failed with CI's message in 5 of 6 runs before, within a step in the sixth, and in none of 16 after.
- **Cost:** A repeated parse fetches the job again. Where memory stays taken, the restart comes up to 10 s later.
- **Limit:** A parse that needs over half of the memory, or finds no room for 10 s, still ends its attempt. The leader
  then reserves more for it. Bug 1143 has since lowered what a parse is charged, but the limit remains.
