# Bug 466: renaming a running local cluster's directory lost results

- **Found by:** A model tester.
- **Symptom:** The workers created the previous path again and confirmed files there, which no later start found.
- **Cause:** `LockedDirectory` created all missing ancestors, and `cluster up` adopted processes of another path.
- **Fix:** A worker's disk fails while its locked directory exists elsewhere and the parent of its data directory is
  missing. `cluster up` restarts processes that were started with another path. Under a supervisor, which creates its
  configured directory again, a renamed directory still counts as a replaced disk.
- **Cost:** No job is saved between the rename and `cluster up`.
- **Tests:** `tests/faults/operations/renamed_cluster_directory_loses_results.py`, which failed without the fix.
