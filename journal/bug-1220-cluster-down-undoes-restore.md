# Bug 1220: `cluster down` undid a restore

- **Found by:** A model tester.
- **Symptom:** A backup replaced the directory of a running local cluster. `cluster down` copied the deleted etcd data over it, so
  a job that had been deleted after the backup stayed deleted, and lost its restored files.
- **Cause:** Since bug 509's fix for symbolic links, any deleted `cluster.lock` counted as a move.
- **Fix:** If the directory has the canonical path at which the daemons started, they are only stopped.
- **Rejected:** Importing if the stored `cluster.json` names the running coordinator. A snapshot of the running cluster does too.
- **Cost:** Bug 1223.
- **Limit:** Until they stop, the previous leader and workers can still delete restored files. The manual says to stop first.
- **Test:** `operations/cluster_up_undoes_restore.py`.
