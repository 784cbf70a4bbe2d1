# Bug 386: `machine stop` stopped nothing after a mount on the data directory

- **Found by:** A model tester, as a remainder of bug 347.
- **Symptom:** The command exited with 0, and the worker stayed up.
- **Cause:** The mount hid `processes.json`, which was written only when a process changed. It also hid the supervisor's lock
  and the daemons' configuration.
- **Fix:** Each second, the supervisor checks that the state file names it. If not, it locks the directory again, and
  writes both files.
- **Limit:** A `machine stop` between the mount and that check fails (bug 444).
- **Test:** `tests/faults/operations/machine_stop_misses_daemons_after_mount.py`.
- **Cost:** One read of a small file each second.
