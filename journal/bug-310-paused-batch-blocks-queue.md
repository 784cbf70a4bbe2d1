# Bug 310 (open): separate jobs that full disks have paused block the queue

- **Found by:** A model tester, in the fix of bug 295.
- **Symptom:** On two workers with full disks, 18 of 40 jobs with `keep_operator` start in turn and reserve all memory.
  A later job that needs no disk was still `queued` after 120 s, in four of four runs under `fifo` and one under `fair`.
  With one paused job it succeeds.
- **Cause:** `JobPlan::has_rejected_write` holds back only the runs of the same job. Each further job takes the released
  thread, and keeps its memory at its own final write.
- **Considered, and not built:** Starting no run with `keep_operator` on a worker with a rejected write. A disk that
  rejects a large operator may accept a small one, so that rule would block jobs that now succeed. The held jobs would
  also be `queued` without the disk as their cause. A fix needs the size of the write and a pause reason.
- **Test:** `tests/faults/storage/paused_batch_blocks_queue.py`, an expected failure.
