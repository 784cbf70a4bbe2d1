# Bug 243: after an upgrade, `--output-directory` delivered the earlier release's wrong result

- **Found by:** A model tester.
- **Symptom:** Following the changelog's "run such jobs again", even into an empty directory, wrote the energy -0.75 of
  34befef where `run` gives -0.5.
- **Cause:** The request id depends only on the file's name and text, so the command reattached to the old job.
- **Fix:** If a fetched result has an earlier arithmetic than the leader, which `/v1/cluster` now reports, the file is
  submitted again under a derived request id. Results that the directory already has are still skipped. A plain
  `--request-id` still adds no job, since there the user asks for the earlier one.
- **Test:** `tests/faults/operations/output_directory_returns_result_of_earlier_release.py`.
- **Cost:** A batch that spans an upgrade recomputes the finished jobs whose results it had not written.
