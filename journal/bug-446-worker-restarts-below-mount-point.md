# Bug 446: a worker restarted below a missing mount

- **Found by:** A model tester, as a regression from the fix of bug 386.
- **Symptom:** After `umount -l`, restarted workers confirmed a result on the parent file system, and the next mount hid it.
- **Cause:** The supervisor took the unmount for a mount, and wrote the daemons' configuration again.
- **Fix:** It restores nothing while fewer mounts contain its directory than before.
- **Tests:** `tests/faults/operations/restarted_worker_confirms_result_below_mount_point.py`.
- **Cost:** A daemon that exits stays down until the disk is mounted.
