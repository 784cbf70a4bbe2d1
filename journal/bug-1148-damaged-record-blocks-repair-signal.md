# Bug 1148: a job without an intact record counted as one with missing copies

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** The job had all its copies, but `0 with missing copies`, which the manual awaits before the next disk may be lost,
  never appeared.
- **Cause:** The substitute for a damaged record has an empty reference as its job file. `list_job_files` took that for a file
  without copies.
- **Fix:** It skips that reference. The job's files on the workers still count, and are still repaired.
- **Tests:** `ReplicationTest.AJobWithoutAnIntactRecordLacksNoCopy`, and the slow
  `operations/damaged_job_record_blocks_repair_signal.py`.
