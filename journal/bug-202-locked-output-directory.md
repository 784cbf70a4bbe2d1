# Bug 202: `--output-directory` hung under `flock`

- **Found by:** A model tester.
- **Symptom:** The command waited for ever for its own guard.
- **Cause:** The fix of bug 40 locked the directory without a timeout.
- **Fix:** A command waits for the lock for 5 s in total, and then writes without it.
- **Tests:** `tests/faults/clients/output_directory_hangs_under_flock.py`.
