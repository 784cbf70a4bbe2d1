# Bug 1017: a restore kept a thread for each file

- **Found by:** A model tester.
- **Symptom:** Under `ulimit -v` of 6 GiB, a sweep of 400 kept operators could be backed up, but not restored.
- **Cause:** An upload's ended thread was joined only when the whole job had been imported, and kept 8 MiB of address space.
- **Fix:** The request that ends the upload joins it.
- **Test:** `storage/restore_keeps_thread_for_each_file.py`.
