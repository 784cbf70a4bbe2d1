# Bug 303: `--output-directory` replaced the result of another job file

- **Found by:** A model tester.
- **Symptom:** After `submit u4` and `submit u8` with one output directory, only the result of u8/job.json remained.
- **Cause:** The digest of the job file's path was compared only for results that changed while the command waited.
- **Fix:** The command is refused if a succeeded result has another text, another path, and another path relative to the
  output directory. Results of earlier releases have no digests, and are replaced as before.
- **Tests:** `tests/faults/clients/output_directory_replaces_other_files_result.py`.
- **Cost:** After a job file has been both edited and moved without its results, the user must remove its result.
