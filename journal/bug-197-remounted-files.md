# Bug 197: files that were invisible for seconds were never counted again

- **Found by:** A model tester.
- **Symptom:** After a remount, a result was unreadable until the workers restarted.
- **Cause:** Only a worker's start added listed files to its inventory.
- **Fix:** A file that has vanished returns as unverified when a listing has it again. Bugs 234 and 235 were its remainders.
- **Tests:** `tests/faults/storage/remounted_disk_files_stay_missing.py`.
