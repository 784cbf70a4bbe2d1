# Bug 1224: after a job is rolled back from an older backup, newer backups report lost data

- **Found by:** A model tester.
- **Symptom:** A job's extension is refused and backed up. The job is deleted, and restored from an older backup. Each later backup to the
  newer directory exits with 1, and keeps the refused state.
- **Cause:** For `has_dropped_result` the job's success is not new, and the refused revision is missing.
- **Fix:** A job whose revision is an earlier one of the stored entry has been restored, since `resume` creates a new revision. It replaces
  a stored refusal. The check of [bug 1021](bug-1021-resume-drops-backup-copy.md) still holds for every stored success and its operators.
- **Tried first:** Accepting only a job that has succeeded missed [bug 1543](bug-1543-backup-keeps-rolled-back-refusal.md). Comparing the two
  revisions by size failed, since they are hashes.
- **Test:** `operations/backup_keeps_rolled_back_job.py`.
