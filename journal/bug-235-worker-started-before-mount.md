# Bug 235: a worker that started before its mount never counted its files

- **Found by:** A model tester, who tested the fix of bug 197.
- **Symptom:** After the mount, `result` gave status 503 until the workers restarted, although both copies were intact.
- **Cause:** A listed file joined the inventory only if the same process had seen it vanish.
- **Fix:** Any file joins as unverified once two listings have it unchanged, which leaves out files in the middle of a
  commit, a deletion or a copy. This covers files that an operator copies back.
- **Tests:** `tests/faults/storage/worker_started_before_mount_ignores_files.py`,
  `FileStoreTest.ScrubbingAddsAFileThatHasAppearedAndStaysUnchanged`.
