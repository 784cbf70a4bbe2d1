# Bug 1640: `machine start` called the latest directory outdated after it had swapped paths with its original

- **Found by:** A model tester of the fix of [bug 1540](bug-1540-renamed-copy-is-called-outdated.md).
- **Symptom:** As there, and the advice to copy the directory again lost a job.
- **Cause:** The order of starts is stored by path, and the path of the later start now had the earlier data.
- **Fix:** Another directory is compared only if the path in its own state file has had a later start.
- **Limit:** The abandoned directory then names the path of the next start. A further rename of the latest one brings the refusal back (read).
  A start number in each directory would remove that, for directories that have started since.
- **Test:** `operations/swapped_directory_is_called_outdated.py`.
