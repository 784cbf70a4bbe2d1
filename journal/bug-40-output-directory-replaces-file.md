# Bug 40: `submit --output-directory` replaced a newer result or a user's file

- **Found by:** A model tester.
- **Symptom:** A file that appeared while the command waited was replaced, with exit code 0. So was any JSON file with a
  `request_id`.
- **Cause:** The files were checked only at the start.
- **Fix:** Under a lock of the directory, the file is checked again before the rename. One that has changed is replaced
  only if another command wrote it for the same job file, which now has this command's text; otherwise that job exits
  with 1. Twins: `token issue --output` keeps another `ca.pem`, `export --output` keeps the job file, and `plot` refuses
  a path to which Matplotlib would append `.png`.
- **Tests:** `tests/faults/clients/output_directory_replaces_newer_file.py`, `tests/cluster/test_batches.py`.
- **Cost:** Results in the directory gain `job_path_digest`. A program that takes no lock can still write between the
  check and the rename.
