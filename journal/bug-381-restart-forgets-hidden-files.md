# Bug 381: a restarted worker was `drained` while a mount hid a result's last copy

- **Found by:** A model, by reading. It was the limit of bug 367.
- **Symptom:** The worker restarted on the full mount, and became `drained`, which means that its machine may be removed.
- **Cause:** Only the process's memory recorded the uncopied files.
- **Fix:** The empty file `_hidden-files` exists on the new file system from before the first copy until after the last.
  A process that starts with it reports an unreadable file, and logs `hidden_files_unreachable` with the remedy.
- **Limit:** That process cannot copy the files, since a path below a mount needs `CAP_SYS_ADMIN`, which the service lacks.
  The operator must start it before the mount once. There is no marker if the disk has no free inode, or if no worker ran
  when the mount arrived (bug 234).
- **Test:** `tests/faults/storage/restarted_worker_forgets_hidden_files.py`, which also applies the remedy.
- **Cost:** Two syncs for each late mount. While the marker exists, a drain waits as long as any job lacks copies.
