# Bug 281: a mount on another mount point hid a confirmed result

- **Found by:** A model tester, who tested the fix of bug 234.
- **Symptom:** A job succeeded while the upper mount was missing. After the mount its result gave status 503.
- **Cause:** `LockedDirectory` compared the lengths of the deepest mount points, which stacked mounts share.
- **Fix:** It compares the number of mounts that contain the directory.
- **Tests:** `tests/faults/storage/stacked_mount_hides_confirmed_result.py`.
- **Cost:** A worker whose upper mount is removed for good needs a restart.
