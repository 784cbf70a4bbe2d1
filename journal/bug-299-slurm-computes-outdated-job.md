# Bug 299: a repeated Slurm batch computed the job of an edited file first

- **Found by:** A model tester.
- **Symptom:** The new job stayed `queued` behind the earlier one, whose result nothing would write.
- **Cause:** The state directory keeps the jobs of edited and removed files, and a user's jobs go by submission.
- **Fix:** The script gives each active job the lowest priority, and restores it when `submit` reattaches to the job.
  Cancelling would have discarded the saved layers after an accidental edit.
- **Tests:** `test_only_jobs_of_present_files_keep_their_priorities`.
- **Cost:** Three commands for each active job at the start of an allocation. An outdated job still uses idle threads.
