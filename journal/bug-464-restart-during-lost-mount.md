# Bug 464: `machine stop` and `machine start` bypassed the wait for a lost mount

- **Found by:** A model tester, in the fix of bug 434.
- **Symptom:** On a worker machine without its mount, `machine stop` exited with 0 and stopped nothing. `machine start`
  added a second supervisor, whose worker confirmed a result below the mount point.
- **Cause:** The lock and the state file were on the lost mount, and the status port was asked only with the etcd role.
- **Fix:** A supervisor also binds an abstract Unix socket, named after its directory, host and ports. Both commands fail
  while a supervisor that the directory does not list has it.
- **Rejected:** Stopping that supervisor, since only it knows of the missing mount. The status port, which machines
  without the etcd role may lack or share.
- **Limit:** Supervisors of earlier releases have no socket.
- **Tests:** `tests/faults/operations/restart_during_lost_mount_hides_result.py`, which failed without the fix.
