# Bug 1131: on disks of 1 to 5 MB/s, each save counts as a hung disk and restarts the job

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** On working disks that write under 20 MB/s, each large save counts as a hung disk and restarts the job. Each of
  two workers has its own ext4 disk, which a blkio cgroup (version 1) limits to 1 MB/s. etcd's disk is not limited. The job
  has default settings.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: running with 3 restarts and saved_layer None
- **Cause:** One `fdatasync` wrote the whole file from the page cache, and had 12 s plus 1 s for each 20 MB. The watchdog could
  not tell it from a hang. An upload's reply had the same allowance.
- **Fix:** Before its sync, a file above 1 MiB is written back in slices of 1 MiB with `sync_file_range`. Each slice, and each
  append that has waited for the disk, restarts the timeout of all pending operations. The window of queued slices grows to
  32 MiB while slices are fast, and halves otherwise, so that the probe does not wait behind a whole file. During an upload's
  sync, the server sends an empty reply each second to clients that ask for it. The final sync keeps its allowance, for a
  drive's cache or a file server.
- **Result:** The script's job succeeds after 139 s without a restart, and saves layer 24.
- **Rejected, without an implementation:** A bound on the unsynced bytes, which would make the save's standstill as long as
  the disk needs. Counting any completed operation as progress, since the probe passes while one large sync hangs (bug 160).
  The block device's counters, which a network file system lacks.
- **Cost:** Syncing 512 MiB from the page cache took 0.45 to 0.57 s in slices, and 0.29 to 0.44 s at once (five alternating runs
  of the two call sequences, on a loaded machine). A periodic save syncs in the background.
- **Limits:** One slice must take less than the timeout, so the floor is about 0.1 MB/s. Where `sync_file_range` has no effect,
  the final sync has only its allowance. Deleting a file gets 12 s whatever its size.
- **Tests:** `WatchedFileSystemTest.EachWrittenSliceRestartsTheStallOfAWaitingOperation`,
  `FileServerTest.AnAdvancingSyncSendsProgressRepliesOnlyToAClientThatAcceptsThem`, and the slow
  `slow_disks_restart_job_without_end.py`, which now fails at the first restart or without a saved layer.
