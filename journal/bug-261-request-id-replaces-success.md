# Bug 261: another `--request-id` replaced a succeeded result file with a refusal

- **Found by:** A model tester.
- **Symptom:** `submit --output-directory` on a smaller cluster overwrote the only copy of a success.
- **Cause:** The check of bug 203 applied only to a file that had changed since the command's start.
- **Fix:** Only a success replaces a success of the same text, or one without `job_text_digest`.
- **Tests:** `tests/faults/clients/new_request_id_replaces_success_with_refusal.py`.
- **Cost:** An earlier release's success is also kept if its job file was edited and is now refused. The command fails and
  names the refused job.
