# Bug 1461: a stall of 5 s in a network file system evicts the worker

- **Found by:** A model tester, in 0.6.0. It still repeated in 0.8.0.
- **Symptom:** With the data directory on a FUSE file system that was stopped for 5 s, the worker was evicted and its run restarted.
- **Cause:** Each heartbeat called `fstatvfs`, which a network file system passes to its server.
- **Fix:** Another thread makes the call. A caller waits for it for at most 0.2 s, once for each stall, and otherwise gets the
  previous value.
- **Rejected, without an implementation:** A periodic sample, since the leader uses the free space in the report of a rejected write.
- **Cost:** One thread in each worker.
- **Tests:** `WatchedFileSystemTest.TheFreeSpaceOfAStalledFileSystemIsThePreviousValue`, and the slow
  `short_file_system_stall_evicts_worker.py`, which needs `bindfs`.
