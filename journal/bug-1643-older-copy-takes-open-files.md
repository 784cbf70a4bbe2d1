# Bug 1643: an older copy took the coordinators' open files after a move of the parent directory

- **Found by:** A model tester of the fix of [bug 1600](bug-1600-older-copy-takes-retained-writes.md).
- **Symptom:** As there, without a crash. The move had deleted the retention directory, so only the coordinators had the last writes.
- **Fix:** That of [bug 1641](bug-1641-live-coordinators-overwrite-backup.md).
- **Limit:** It remains if the previous parent directory cannot be written.
- **Test:** `operations/older_copy_takes_writes_after_parent_move.py`.
