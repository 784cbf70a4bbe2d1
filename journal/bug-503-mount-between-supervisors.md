# Bug 503: an adopted etcd member stayed below a mount

- **Found by:** A model tester.
- **Symptom:** A supervisor was killed, the disk was mounted, and the next supervisor adopted the member, which went on
  confirming writes below the mount point.
- **Cause:** The supervisor watched the directory at the configured path, not the member's.
- **Fix:** It finds the member's directory through the log directory that etcd has open, and recovers it as in bug 463.
- **Limit:** A mount on `NAME-etcd` itself is not detected, since `..` leads into it.
- **Tests:** `tests/faults/operations/late_mount_before_new_supervisor.py`.
