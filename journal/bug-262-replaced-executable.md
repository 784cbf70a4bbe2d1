# Bug 262: a supervisor restarted a daemon from a replaced executable

- **Found by:** A model tester.
- **Symptom:** After a package upgrade without a restart, a crashed coordinator returned as the new release. Once it led,
  no worker had its arithmetic version, and jobs stayed queued.
- **Cause:** The supervisor started daemons by the path of its program.
- **Fix:** It executes `/proc/self/exe`. A running supervisor of an earlier release still has the fault, so restart each
  machine right after its package is replaced.
- **Tests:** `tests/faults/operations/replaced_binary_changes_restarted_daemon.py`.
