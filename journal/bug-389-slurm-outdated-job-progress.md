# Bug 389: the saves of a removed file's job kept a Slurm batch requeuing

- **Found by:** A model tester.
- **Symptom:** A batch whose only job never saved was requeued 4 of 4 times, instead of once.
- **Cause:** The script's record of progress included the jobs that it had demoted (bug 299).
- **Fix:** It omits them, as its check for paused jobs does (bug 341).
- **Test:** `test_saves_of_a_removed_file_are_no_progress`.
- **Cost:** None.
