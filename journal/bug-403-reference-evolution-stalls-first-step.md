# Bug 403: the reference's evolution keeps a job at layer 0 for over 30 s

- **Found by:** A model, in the audit of bug 400.
- **Symptom:** A chain of 150 qubits with correlated hopping and 100 repetitions does not hang: it advances by about 200
  layers a second, and ends after 143 processor seconds, against 0.1 with 34befef. With 21,000 rotations of about 1e-5 in
  each of 400 repetitions, the first step takes 80 s on one thread. Meanwhile such a job is `running` without a message.
  The evolution checks for cancellation after each round.
- **Cause:** The fix of bug 307 merges the chain's 300 modes into one group. The two jobs' tables take 496 MiB and 5.3 GiB
  for a repetition, and only 128 MiB are kept, so each repetition builds them again. Before the first step,
  `build_first_snapshot` evolves the reference through its horizon of up to 368 repetitions.
- **Fix:** The reference is omitted if its evolution through the lags changes over 2^29 entries for a state. The second job
  changes about 3e9; by the same count, a 12x12 Hubbard job with the longest horizon changes about 1e8. Its bars are those of any job without a correction.
  A shorter horizon would have kept the cost of each repetition, for a correction of 10 of 400 lags. The first job keeps its
  reference and its time: a limit on rebuilt tables would also remove the corrections of many states on 12x12.
- **Tests:** `tests/faults/scale/reference_evolution_stalls_first_step.py`.
- **Cost:** Such jobs have no correction.
