# Bug 469 (partly fixed): an empty cluster confirms jobs below the mount points

- **Found by:** A model tester.
- **Symptom:** All machines start before their mounts. An empty cluster starts and confirms jobs, which the mounts then
  hide. The earlier cluster's data is intact, and the other stays below the mount points (`etcd_data_hidden`).
- **Cause:** With every disk missing, the directories equal those of a first start.
- **Fix:** While `/etc/fstab` lists a mount point that is not mounted and would hide a member's directory, that member
  creates no bootstrap nonce, so no machine starts an empty cluster. Local clusters and members with data are unaffected.
- **Cost:** A first start waits for such a mount, also a `noauto` one, or for the removal of its entry.
- **Why the rest is open:** Mount units, scripts and entries whose path has a symbolic link are not detected. Evidence would have to lie outside `data_directory`. The service need not be able to write beside the
  deployment file or the credentials, and a marker there would block a deliberate start with emptied directories. Writing
  below an existing mount needs privileges. An explicit command for the first start would change every installation.
  Two stores cannot be merged. None of these was implemented.
- **Mitigation:** `RequiresMountsFor` prevents it. Since bug 500, it happens at most once for a set of mount points.
- **Tests:** `empty_cluster_starts_before_fstab_mounts.py` in `tests/faults/operations` and `PendingMountPoint.*`.
  `empty_cluster_confirms_jobs_below_mounts.py` is an expected failure for the rest.
