# Bug 234: a result that was confirmed during an unmount was lost at the next mount

- **Found by:** A model tester, who tested the fix of bug 197.
- **Symptom:** With a shared mount detached, a job succeeded. After the mount its result gave status 503 for good.
- **Cause:** Each worker created `files` again below the mount point, passed its probe, and reported the copies there.
- **Fix:** `LockedDirectory` compares the path with the locked directory before each operation. While the mount is
  missing, every operation fails, and so does the probe. A worker that started before the mount cannot know of it, so it
  copies its files to the new file system when the mount arrives. A directory that is created again is locked again.
- **Limit:** If a worker starts without its mount and stops before the mount arrives, it has had a replaced disk. Its files
  stay below the mount point. `RequiresMountsFor` prevents that.
- **Tests:** `tests/faults/storage/result_written_below_mount_point_is_lost.py`, `FileStoreTest.UsesAndLocksARealDirectory`.
- **Cost:** One `stat` for each operation on a name. Jobs wait while the mount is missing.
