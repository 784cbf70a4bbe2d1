# Bug 510: a sweep of short runs filled the queue of etcd writes

- **Found by:** A model tester, as a regression of an unreleased partial fix of bug 508 (abb49bb).
- **Symptom:** With syncs of 400 ms, a sweep of 40,000 points made all submissions and status requests fail with 503.
- **Cause:** Each attempt queued a write, and a transaction takes 120.
- **Fix:** That commit is reverted. One ordinary fault triggers this bug, whereas bug 508 needs a stale copy and a missing mount.
- **Tests:** `tests/faults/operations/sweep_floods_slow_etcd.py`, which is slow.
