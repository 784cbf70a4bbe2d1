# Bug 1008: a change of hosts accepted outdated etcd data

- **Found by:** A model tester.
- **Symptom:** The etcd machines moved to new hosts with an early copy. A delivered result was 404, and a revoked token worked.
- **Cause:** Every new etcd cluster id counted as `catalog accept`, although only a forced start declares writes lost.
- **Fix:** One bit of a rebuilt cluster's id has the cause. A rebuild from current data lacks no version, so a Slurm
  allocation still needs no operator.
- **Test:** `CatalogTest.AChangeOfHostsAcceptsNoMissingWrites`.
- **Cost:** After a change of hosts, submissions wait for the first worker, as after any change of leader.
