# Bug 445: `machine start` accepted settings with which a daemon cannot start

- **Found by:** A model tester, as the kind of bug 148.
- **Symptom:** With `"memory": "64"`, a misspelled option or a missing `etcd_program`, `machine start --background` exited
  with 0, and only the logs showed why no worker came up.
- **Cause:** Only the daemons checked these settings, and the supervisor restarted them without end.
- **Fix:** `machine start` parses the daemons' command lines with their own parsers, and applies the worker's memory check.
  With `--background` it also checks etcd's version. In the foreground, the supervisor prints that error and retries.
  Errors that need a running daemon, such as an absent `--numa-node`, remain in its log.
- **Tests:** `tests/faults/operations/unusable_daemon_settings_are_accepted.py`. The script of bug 16 now starts its
  supervisor without an etcd program in the foreground, and requires that it keeps running.
- **Cost:** One more `etcd --version`. A wrong worker setting also keeps the machine's other daemons from starting.
