# Bug 434: etcd and workers still restarted below a missing mount

- **Found by:** A model tester.
- **Symptom:** After `umount -l`, the only etcd member exited and began an empty cluster below the mount point. A worker
  restarted there if an earlier start had left its configuration. The next mount hid what both had confirmed.
- **Cause:** The fix of bug 446 relied on the absence of `daemon.json`, which etcd does not need.
- **Fix:** The supervisor starts no daemon while its directory has fewer mounts than before. A new supervisor cannot
  know of a missing mount, so the unit needs `RequiresMountsFor`.
- **Tests:** `etcd_restarts_below_mount_point.py` and `worker_restarts_below_mount_point_after_late_mount.py`.
- **Cost:** That of bug 446.
