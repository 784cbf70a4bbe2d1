# Bug 397: a refusal for a job's tables lost the run's steps and digest

- **Found by:** A model, in a variant of the script of bug 371.
- **Symptom:** After its large worker was forgotten, a job with a tolerance was refused at its saved layer, with 0 steps and
  no digest.
- **Cause:** The error estimator's tables fit no remaining worker, and count as a part of the compiled job. The leader
  answered that with an empty result at once, as if the run had not started.
- **Fix:** A run that has a checkpoint or has passed step 0 takes the usual fallbacks and replay of a refusal for memory.
  Reading the saved steps and the digest needs no tables. The first case now had 55 steps and a digest.
- **Limit:** If not even the circuit can be compiled, the job is refused at layer 0 without an operator, as the guarantees say.
- **Test:** `tests/faults/storage/refusal_for_tables_drops_steps.py`.
- **Cost:** Such a refusal takes several attempts instead of one.
