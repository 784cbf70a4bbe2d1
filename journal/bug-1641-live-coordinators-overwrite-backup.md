# Bug 1641: a backup imported the deletion of its job from a deleted cluster's coordinators

- **Found by:** A model tester. 0.7.0 introduced that import, and 0.8.0 has the bug too.
- **Symptom:** A running local cluster was copied, a job was deleted, and the cluster was deleted without `cluster down`. `cluster up` in the
  copy, at its own path, deleted that job.
- **Cause:** There were two imports. Only that from the retention directory compared the jobs. The one from the coordinators' open files
  overwrote the copy.
- **Fix:** The open files go into the retention directory, which is created if necessary, and only that is imported. If it cannot be written,
  they go into one inside the copy.
- **Cost:** A move during which jobs were both deleted and added now always needs the user's choice.
- **Test:** `operations/live_coordinators_overwrite_backup.py`. No test has the unwritable case.
