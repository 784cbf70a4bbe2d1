# Bug 279: with etcd 3.5, a snapshot overwrote a diverged member's confirmed job

- **Found by:** A model, which ran the fault tests with etcd 3.5.16 for bug 150.
- **Symptom:** Case 2 of bug 192 lost its job in 4 of 4 runs.
- **Cause:** The supervisor recognized a snapshot by an applied index above that of `linked-db`. With 3.5.16 both files
  had the snapshot's index, so it took the new one for a restored copy, and released the link.
- **Fix:** The linked database is also restored if the two histories have diverged, whatever their indices.
- **Tests:** `tests/faults/operations/paused_member_is_overwritten_after_rollback.py` with 3.5.16 first in `PATH`, which
  passed in 8 of 8 runs. With 3.4.23, which CI has, it also passes without the fix.
- **Cost:** None measured.
