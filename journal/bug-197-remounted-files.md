# Bug 197: files that were invisible for seconds were never counted again

- **Found by:** A model tester.
- **Symptom:** After a remount, a result was unreadable until the workers restarted.
- **Cause:** Only a worker's start added listed files to its inventory.
- **Fix:** A file that has vanished returns as unverified when a listing has it again. Files that a worker writes below
  an unmounted mount point count until the next mount hides them, and are then copied again.
- **Tests:** `tests/faults/storage/remounted_disk_files_stay_missing.py`.
