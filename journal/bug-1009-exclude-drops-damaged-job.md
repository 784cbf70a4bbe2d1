# Bug 1009: `backup --exclude` deleted a job with one damaged file

- **Found by:** A model tester.
- **Symptom:** One bit had flipped in the backup, and the cluster had lost the job's operators. The command exited with 0, and
  deleted the job's seven intact files. The same bit made `restore` refuse all jobs.
- **Cause:** The fix of bug 580 kept an excluded job only if all its files were intact.
- **Fix:** The job stays, and the command names it and exits with 1. `restore --exclude` restores the other jobs.
- **Limit:** No command restores the intact part of that job.
- **Test:** `test_damaged_job_stays_in_the_backup_and_blocks_no_other`.
