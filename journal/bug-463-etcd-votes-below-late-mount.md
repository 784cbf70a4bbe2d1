# Bug 463: etcd kept confirming writes below a late mount

- **Found by:** A model tester.
- **Symptom:** Members that had started before their mounts went on voting from the hidden directories. The next restart
  lacked all later jobs, or had no quorum.
- **Cause:** The supervisor adopted the new mount for its state file only. It also reported and validated the mounted,
  outdated disk as the member's. In `restore_state_file`, an earlier boot's equal pid passed for its own.
- **Fix:** The supervisor keeps the member's directory open. When a mount hides that, it stops the member. If the hidden
  data has all writes of the mounted data, it is copied, and the latter set aside. The usual checks of a start follow.
  A start that has decided on an empty disk reads it again before it erases `member/`.
- **Rejected:** Only stopping the member. When a majority mounts at once, or the mounted disks are empty, the hidden
  directories have the only copies.
- **Limits:** Jobs that an empty cluster has confirmed before the mounts belong to another history. They stay below the
  mount points, and `etcd_data_hidden` is logged. A supervisor that stops before the mount has had a replaced disk, as in
  bug 234.
- **Cost:** Two `stat` calls every 200 ms, and a restart of the member after a late mount. While the copy fails, as on a
  full disk, the member stays stopped.
- **Tests:** `tests/faults/operations/late_mounts_hide_etcd_writes.py`. Each of its three scenarios failed without the fix.
