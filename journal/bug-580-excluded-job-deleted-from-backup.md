# Bug 580: `backup --exclude` deleted the job's only copy

**Cause.** If a job's files had new names and were lost, `backup` failed and advised `--exclude JOB`. That run wrote a catalog
without the job, and then deleted its files from the directory, which held the only remaining copy.

**Fix.** An excluded job keeps its previous entry, if its files are intact.

**Test.** `tests/faults/storage/excluded_job_is_deleted_from_backup.py` failed before the fix.
