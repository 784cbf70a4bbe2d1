# Bug 261 (open): request id replaces success

- **Found by:** A model tester.
- **Symptom:** `--output-directory` with another `--request-id` replaces a succeeded result file with a refusal of the same job.
- **Cause, from the code:** `ResultDirectory::write_result` protects only files that have changed since the command started.
- **Test:** `tests/faults/clients/new_request_id_replaces_success_with_refusal.py`, an expected failure.
