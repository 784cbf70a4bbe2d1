# Bug 362: copies from unreachable holders starved other repairs

- **Found by:** A model tester, from the code of the fix of bug 236.
- **Symptom:** Beside 140 files on two unreachable workers, 26 of 140 reachable files were repaired in 180 s.
- **Cause:** The failing copies took a target's 128 orders and its three transfers, for 12 s each, and were ordered again.
- **Fix:** The leader remembers for 60 s which holders a target has failed to reach, or until a copy from them succeeds.
  Their repairs get an order only while the target has fewer than two, and others that have received nothing are
  cancelled. The whole script now takes 54 s.
- **Rejected:** Giving them half of the orders and the last turn. They took all transfers whenever the other orders ran
  out, and a draining worker that had such orders was not drained after 180 s.
- **Test:** `tests/faults/storage/failing_copies_starve_other_repairs.py`.
- **Cost:** After a link has recovered, its repairs can wait up to 60 s for a target that is busy with other copies.
