# Bug 1542: a cluster in a private `/tmp` makes `cluster up` refuse the host's `/tmp`

- **Found by:** A model tester, in the fix of [bug 1020](bug-1020-cluster-up-below-missing-mount.md).
- **Symptom:** After one cluster in a mount namespace with a directory bound at `/tmp`, each new cluster in the host's `/tmp` was refused.
- **Cause:** Only a tmpfs was exempt from the records of mount points.
- **Fix:** `/tmp` and `/var/tmp` have no record. An entry of `/etc/fstab` still protects them.
- **Rejected:** A record that applies only in its own mount namespace. A service with a private one has another after each boot, which is when
  mounts are missing.
- **Limit:** A private bind mount at another path that also exists on the host still causes the refusal, which names the record to delete.
- **Test:** `test_private_temporary_directory_is_not_recorded`.
