# Bug 1031: a failed `Result.save` destroyed a file in a read-only directory

- **Found by:** A model tester.
- **Symptom:** On a full disk, the earlier result was truncated. `paulimesh plot` did the same to an image in any
  directory, and a failed `save` to a new path left a partial file.
- **Cause:** The fallback of bug 370 opened the file with truncation.
- **Fix:** The fallback first writes and syncs the part beyond the earlier size, then overwrites the rest, and restores
  the earlier bytes after any exception. `plot` uses the same function, and a partial new file is removed.
- **Tests:** `python/tests/test_output_files.py`.
- **Cost:** The earlier file is read into memory. Without a rename, a kill or power loss during the overwrite still
  leaves a mixed file.
