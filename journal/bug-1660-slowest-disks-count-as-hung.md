# Bug 1660: disks below 0.35 MB/s count as hung

**Open.** It is what remains of [bug 1131](bug-1131-slow-disks-restart-job.md), whose fix first claimed 0.1 MB/s.

- **Found by:** A model tester of that fix.
- **Symptom:** At 0.2 and 0.3 MB/s each large save restarts the job. At 0.5 MB/s it does not.
- **Cause (read):** `BlockWriter` writes a direct block of 4 MiB in one call, which shows no progress within the timeout of 12 s.
- **Left to try:** Write a block in slices, or use the page cache after a slow block.
- **Test:** `slowest_disks_count_as_hung.py`, a slow expected failure.
