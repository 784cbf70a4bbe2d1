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
