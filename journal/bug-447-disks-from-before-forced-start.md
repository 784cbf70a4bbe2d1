# Bug 447: disks from before a forced start started beside later ones

- **Found by:** A model tester, as a remainder of bug 387.
- **Symptom:** Machines that regained the etcd role served their previous cluster, without a delivered job, although
  machines without the role reported later writes.
- **Cause:** The comparison skipped other cluster ids, which every rebuild changes, and was omitted if all stored voters
  were configured.
- **Fix:** It includes later rebuilds of the same store, and also runs if an etcd machine is unreachable or has no log.
- **Tests:** `disks_from_before_reduction_start_cluster.py` and `disks_from_before_forced_start_start_cluster.py` in
  `tests/faults/operations`.
- **Cost:** Such a start first asks all machines, with timeouts of 2 s for a response and 20 s for a disk.
