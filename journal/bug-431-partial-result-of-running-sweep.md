# Bug 431: `--partial` of a running or failed sweep failed while a batch's workers were down

- **Found by:** A model tester.
- **Symptom:** `result --partial` exited with 1 and `no live worker can supply the file`, and returned no point.
- **Cause:** The fix of bug 375 applied only to a paused job.
- **Fix:** Every partial result omits the finished points whose files have no live holder. For a job that has ended, a new
  leader first waits for its workers.
- **Tests:** `tests/faults/storage/running_sweep_has_no_partial_result.py`.
- **Cost:** Such points appear as not started until a holder returns.
