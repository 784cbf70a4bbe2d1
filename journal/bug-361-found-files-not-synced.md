# Bug 361: a file that an operator restored counted without a sync

- **Found by:** A model tester, from the code of the fix of bug 235.
- **Symptom:** A result was copied back to two workers, and the cluster reported no missing copy. After a power loss one
  copy was intact if the workers had been running, and none if they had started after the copy.
- **Cause:** The scrub verified the files from the page cache, and nothing synced them.
- **Fix:** A file that appears is synced before it joins the inventory. One that the worker finds at its start, or that has
  changed, stays unverified until it is synced. A disk that fails its probe needs no sync, since its files are not counted.
- **Tests:** `tests/faults/storage/restored_file_counts_without_sync.py`, and in `FileStoreTest`
  `AFileThatHasAppearedIsAddedOnlyAfterItsSync` and `AReplacedFileIsUnverifiedUntilItIsSynced`.
- **Rejected:** A sync for each file. At 1 s for a sync, the scripts of bugs 198 and 236 did not finish the verification.
- **Cost:** A scrub that finds over 16 such files, as after a restart, syncs the whole file system once.
