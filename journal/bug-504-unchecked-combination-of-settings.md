# Bug 504: `cluster up` stored an unusable combination of settings

- **Found by:** A model tester, in the fix of bug 468.
- **Symptom:** `cluster up --threads 64` on a running cluster with a stored `--memory 100MiB` succeeded, and the next start
  failed.
- **Cause:** Only the options of that command were checked.
- **Fix:** The check takes the settings that the daemons would get, with the stored values and the defaults.
- **Tests:** `tests/faults/operations/cluster_up_stores_unusable_combination.py`.
