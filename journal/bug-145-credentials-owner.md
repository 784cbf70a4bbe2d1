# Bug 145: repeating `credentials` locked the service's user out

- **Found by:** A model tester.
- **Symptom:** The next start failed with "Permission denied".
- **Cause:** Each machine's token was rewritten as root.
- **Fix:** An equal file is left alone, and a new one gets its directory's owner.
- **Tests:** `tests/faults/install/credentials_rerun_locks_out_service_user.py`.
