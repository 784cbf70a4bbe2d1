# Bug 391: a long partial result with one copy replaced the one with two

- **Found by:** A model, from the code of the fix of bug 322.
- **Symptom:** After one of two workers was lost, a paused job's `result --partial` had 511 of its 2,000 saved steps.
- **Cause:** The manifest named each new file at once, and the previous one was deleted.
- **Fix:** The manifest keeps its file until a later one has the required copies, and a reader takes it if no live worker
  has the latest. A save waits for the copy of the file that preceded it, while that copy is under way.
- **Test:** `tests/faults/storage/partial_result_has_one_copy.py`.
- **Cost:** A run keeps up to three such files instead of one, and a save can wait for one more copy. This was not
  measured.
