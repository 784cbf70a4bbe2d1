# Bug 440: a change of hosts rebuilt the cluster from a damaged disk

- **Found by:** A model tester, from the code.
- **Symptom:** Two etcd machines got new hosts, and one had a flipped bit in a manifest. That one became the new cluster.
  If the other joined only after the first leader had loaded the records, a kept operator was lost.
- **Cause:** A damaged disk was skipped only if a majority was intact, although a rebuild needs one disk.
- **Fix:** A damaged relocated disk is skipped if an intact one has its confirmed writes. Otherwise neither rebuilds.
- **Tests:** `tests/faults/operations/changed_hosts_rebuild_from_damaged_disk.py`;
  `EtcdStartPolicy.DamagedDiskStartsNoNewClusterBesideAnIntactOne`.
- **Cost:** If the only intact disk may lack a write, the operator must choose one with `--force-new-cluster`.
