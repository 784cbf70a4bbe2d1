# Bug 1012: a failed backup blocked all later ones

- **Found by:** A model tester.
- **Cause:** Only a complete backup deleted unused files. Those of a job that had not fitted the disk therefore stayed.
- **Fix:** A backup first deletes the files that the previous catalog does not name, unless it updates their job.
- **Test:** `test_files_of_a_failed_backup_are_deleted_before_the_next_downloads`.
