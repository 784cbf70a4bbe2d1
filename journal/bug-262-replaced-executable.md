# Bug 262 (open): replaced executable

- **Found by:** A model tester.
- **Symptom:** If the executable is replaced without a restart, a daemon that exits returns as the new release, and jobs can stay queued.
- **Cause, from the code:** The supervisor starts daemons by the path of its program.
- **Test:** `tests/faults/operations/replaced_binary_changes_restarted_daemon.py`, an expected failure.
