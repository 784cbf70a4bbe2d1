# Bug 444: `machine stop` missed an etcd machine with another `data_directory`

- **Found by:** A model tester, as a remainder of bug 347.
- **Symptom:** On a machine with only the etcd role, it exited with 0 and stopped nothing.
- **Cause:** Only the ports of the worker and the coordinator were checked.
- **Fix:** The check covers the etcd member. On an etcd machine, the command also fails if a supervisor still responds on
  the status port, since a member that waits for the others has no process. It fails too if a daemon remains that the
  state file does not list, as after the mount of a full disk.
- **Tests:** `tests/faults/operations/machine_stop_misses_etcd_of_other_directory.py` and
  `machine_stop_misses_daemons_after_full_mount.py`.
- **Cost:** Two scans of `/proc`, or one request, if the respective port is in use.
