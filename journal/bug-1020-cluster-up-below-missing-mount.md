# Bug 1020: `cluster up` creates a cluster below a missing mount

- **Found by:** A model tester. 0.6.0 does the same.
- **Symptom:** `cluster up` ran before its disk was mounted, and confirmed a job, which the mount then hid. Its bytes stay there.
- **Cause:** The command also creates clusters, and takes the absence of `cluster.json` for that request.
- **Fix:** Each start records the directory's mount point in the user's state directory, by host. No cluster is created at or
  below a recorded mount point without a mount, or an empty one of `/etc/fstab` (`missing_mounts.cc`). The second test covers
  the first cluster on a disk, and a home directory that is read-only or missing too.
- **Test:** `test_missing_mounts.py`, with real mounts. It replaces an expected failure that renamed the directory instead.
  That is also how a user sets a cluster aside before making a new one, which has to succeed.

| Option | Outcome |
|---|---|
| Record cluster directories | Refuses a new cluster after each `rm -r`, and grows with every test |
| Record mount points | Chosen. One file for each disk, and it also protects new paths on that disk |
| A separate command or flag that creates | Breaks every script, and a script that has the flag keeps the bug |

Mounts of a tmpfs are not recorded, such as a Slurm job's private `/tmp`. A container's bind mount of a directory at its own path
does not count as missing on the host, since the record has the directory's inode.

- **Cost:** After a disk has been retired, the first new cluster below its mount point is refused until the record is deleted.
- **Limit:** Nothing reveals a future mount that is not in `/etc/fstab`, and that this user's clusters have never used on this
  host since 0.8.0. That is an expected failure in `test_missing_mounts.py`.
