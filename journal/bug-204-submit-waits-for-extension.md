# Bug 204: `submit` waited for the whole extension of a file's job

- **Found by:** A model tester.
- **Symptom:** A job of milliseconds waited for a long extension.
- **Cause:** The repetitions were compared only after the job had ended.
- **Fix:** They are also compared in the submission's response and in the listing.
- **Tests:** `tests/faults/clients/output_directory_waits_for_extension.py`.
