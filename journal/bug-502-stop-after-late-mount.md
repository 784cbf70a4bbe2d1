# Bug 502: a stop right after a late mount skipped the copies

- **Found by:** A model tester.
- **Symptom:** After `mount DATA && systemctl restart paulimesh`, the confirmed results stayed below the mount point.
- **Cause:** The supervisor and the worker noticed mounts only while they ran, and only they had a path to the hidden data.
- **Fix:** Both check the mounts once more before they exit, and copy as after any late mount.
- **Limit:** SIGKILL, or a failure of that last copy, leaves the data hidden. A start without the mount, followed by the
  mount, repeats the copy.
- **Cost:** Such a stop takes the time of the copies.
- **Tests:** `restart_after_late_mount_skips_copy.py` in `tests/faults/operations`, and
  `stop_with_pending_mount_skips_copy.py`, which pauses both processes. It shows the worker's part regardless of timing; a
  resumed supervisor polls once more even without the fix.
