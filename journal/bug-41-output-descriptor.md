# Bug 41: `export --output /dev/stdout` replaced the redirected file

- **Found by:** A model tester.
- **Symptom:** The earlier contents of a log were lost.
- **Cause:** The link in `/proc/self/fd` was resolved, and a temporary file was renamed over its target.
- **Fix:** Links are followed one at a time, and a descriptor's link is written through a duplicate of the descriptor. A
  dangling link now stays too.
- **Tests:** `tests/faults/clients/export_output_replaces_redirected_file.py`, `tests/local/test_command_line.py`.
