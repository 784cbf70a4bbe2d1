# Bug 320: a batch that etcd could not supply for 10 s was never read again

- **Found by:** A model tester, from the code.
- **Symptom:** The points of that batch stayed unfinished after it had become readable, until they were recomputed.
- **Cause:** The fix of bug 298 reloaded only batches of which a worker has a copy.
- **Fix:** A missing batch in etcd is retried as well.
- **Tests:** `tests/faults/storage/batch_in_etcd_is_not_reloaded.py`, which removes the key and restores it.
- **Cost:** At most one read a second for each missing batch, while its job is active.
