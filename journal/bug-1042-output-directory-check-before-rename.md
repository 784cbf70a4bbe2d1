# Bug 1042: `--output-directory` could still replace another file

- **Found by:** The journal of bugs 40, 202 and 303.
- **Symptom:** A file that was written between the check and the rename was replaced, also by a second command that had
  given up on the lock. So was another job's result from a release before 0.4.0.
- **Cause:** The check and the rename were two steps, and a missing digest counted as an equal one.
- **Fix:** An absent file is created with `RENAME_NOREPLACE`. An existing one is exchanged, compared with the checked text,
  and exchanged back if it differs; the checks then run again. Without these flags, as on NFS, the file is renamed aside
  and the result linked. A succeeded result without a text digest refuses the command, unless its request id or path
  digest is that of the job file.
- **Tests:** `OutputFileTest`, `tests/cluster/test_results_without_digests.py`.
- **Cost:** One more read of a replaced result. After editing a job file, its result from before 0.4.0 may have to be
  removed. Without the flags, a kill between the two renames leaves the outdated result under a hidden name.
- **Remaining:** A program that keeps the replaced file open writes to an unlinked file, as after any rename. With neither
  the flags nor hard links, the test for absence and the rename are two steps.
