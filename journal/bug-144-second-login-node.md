# Bug 144: `cluster up` on a second host orphaned the running cluster

- **Found by:** A model tester.
- **Symptom:** `cluster down` then stopped nothing on either host.
- **Cause:** Process ids of another host were taken for dead processes, and overwritten.
- **Fix:** `up` and `down` refuse if no recorded process runs here while a daemon's lock is held. On a network file
  system, whose locks may be local, they also refuse if `cluster.host` names another host. That second rule has no test,
  for lack of such a file system.
- **Tests:** `tests/faults/install/second_login_node_orphans_local_cluster.py`.
- **Cost:** If such a host is lost, `cluster.host` must be deleted by hand.
