# Bug 465: a copied `data_directory` passed the guard of bug 347

- **Found by:** A model tester.
- **Symptom:** After a copy of a running machine's data and an edit of the file, `machine start` and `machine stop`
  exited with 0. The next start lacked all jobs since the copy.
- **Cause:** The copied `processes.json` listed the live processes.
- **Fix:** Both commands fail if the state file lists a live process, but names another directory that has a state file.
- **Limit:** A copy that is older than the machine's last restart lists no live process, and counts as a backup.
- **Tests:** `tests/faults/operations/copied_data_directory_passes_guard.py`, which failed without the fix.
