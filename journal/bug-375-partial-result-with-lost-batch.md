# Bug 375: `--partial` of a paused sweep failed while a batch's workers were down

- **Found by:** A model tester, as a lead of bug 374.
- **Symptom:** `result --partial` exited with 1 and `no live worker can supply the file`, and returned none of the other
  points.
- **Cause:** The reader treated every finished run as required.
- **Fix:** For a paused job, the partial result omits the finished points whose files have no live holder, as a new
  leader's does.
- **Tests:** `tests/faults/storage/lost_batch_breaks_partial_result.py`.
- **Cost:** None.
