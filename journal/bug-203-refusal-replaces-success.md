# Bug 203: `--output-directory` replaced a success with a refusal of the same text

- **Found by:** A model tester.
- **Symptom:** The result of another cluster was overwritten.
- **Cause:** Another request id counted as proof of an outdated text.
- **Fix:** Results record `job_text_digest`, and only one of another text is replaced.
- **Tests:** `tests/faults/clients/output_directory_replaces_success_with_refusal.py`.
