# Bug 1543: a backup reported lost data after a rollback to an earlier refusal

- **Found by:** A model tester of the first fix of [bug 1224](bug-1224-backup-keeps-rolled-back-job.md), which has the cause and the final fix.
- **Symptom:** A job was refused twice, and restored from the backup of its first refusal. Each backup to the newer directory exited with 1.
- **Limit:** A rollback to a revision without a result, such as a cancelled one, still needs `--exclude` until the job has a new result.
- **Test:** `operations/backup_keeps_rolled_back_refusal.py`.
