# Bug 429: `extend` multiplied an exponential's unreported error

- **Found by:** A model tester.
- **Symptom:** Extended from 1 to 400 repetitions, a `PauliEvolutionGate` was 47 cutoffs and 5.8 times `truncated_l1`
  off.
- **Cause:** The fix of bug 71 divided the accuracy by the initial `repeat`.
- **Fix:** With `keep_operator` it is divided by the largest `repeat`, down to the limit of 1e-11 for a gate. Job files
  that were built earlier keep their gates.
- **Tests:** `test_exponential_of_an_extendable_job_stays_accurate_in_further_repetitions`.
- **Cost:** Three such Ising jobs at cutoff 1e-4 have 7.5 to 10 times the rotations. After five repetitions their errors
  were 5 to 8 times larger, from truncation, which is reported.
  A second tester's job of 7 spins had 11 times the rotations, and an error of 0.24 instead of 0.014, within `truncated_l1`.
- **Tried:** A smaller budget than 1e6 repetitions. The table has an Ising chain of 7 spins at cutoff 1e-4, with the
  rotations and the largest error in five repetitions. A budget for 400 already has much of the cost, and longer
  extensions would again have an unreported error. `branch_cutoff` 0 lowered the errors at time 0.1 by at most a third, and
  raised those at 0.5. A tenth of the cutoff more than recovers them (7.3e-4 and 0.036). The remaining remedy is to
  decompose again at each `extend`, which needs the exponential in the job format.

  | Budget | Time 0.1 | Time 0.5 |
  |---|---|---|
  | 1 | 390, 0.0016 | 1,560, 0.058 |
  | 400 | 975, 0.0045 | 5,850, 0.082 |
  | 1e4 | 1,950, 0.0059 | 8,775, 0.16 |
  | 1e6 | 2,925, 0.011 | 18,525, 0.14 |
