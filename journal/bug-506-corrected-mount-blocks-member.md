# Bug 506: a corrected mount left the etcd member blocked

- **Found by:** A model tester, as a regression of the fix of bug 500.
- **Symptom:** A wrong disk replaced the data disk, and the right one was mounted again. The member started on neither.
- **Cause:** The first swap marked the right disk as `below-mount`, and the copy back left that marker.
- **Fix:** A mounted disk loses the marker once it has all writes of the unmarked disk that it replaces.
- **Limit:** If each disk has writes of its own, both stay marked, and the log names the marker to delete.
- **Tests:** `tests/faults/operations/corrected_mount_blocks_member.py`.
