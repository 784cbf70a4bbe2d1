# Bug 469 (open): an empty cluster confirms jobs below the mount points

- **Found by:** A model tester.
- **Symptom:** All machines start before their mounts. An empty cluster starts and confirms jobs, which the mounts then
  hide. The earlier cluster's data is intact, and the other stays below the mount points (`etcd_data_hidden`).
- **Cause:** With every disk missing, the directories equal those of a first start.
- **Why it is open:** Evidence would have to lie outside `data_directory`. The service need not be able to write beside the
  deployment file or the credentials, and a marker there would block a deliberate start with emptied directories. Writing
  below an existing mount needs privileges. An explicit command for the first start would change every installation.
  Two stores cannot be merged. None of these was implemented.
- **Mitigation:** `RequiresMountsFor` prevents it. Since bug 500, it happens at most once for a set of mount points.
- **Tests:** `tests/faults/operations/empty_cluster_confirms_jobs_below_mounts.py`, an expected failure.
