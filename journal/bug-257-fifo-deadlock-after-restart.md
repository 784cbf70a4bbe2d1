# Bug 257: under `fifo`, a restart stopped the queue for good

- **Found by:** A model tester.
- **Symptom:** After a restart of the cluster during the second point of a job with `keep_operator`, no job started.
- **Cause:** A new leader marked the run both `is_requeued` and `is_recovering`. `start_overdue_runs` skipped it for the
  former, and `start_first_run` waited for it for the latter.
- **Fix:** `start_first_run` waits only for a recovering run that is not ready, and starts a ready one itself.
- **Tests:** `tests/faults/capacity/fifo_queue_deadlocks_after_restart.py`,
  `SchedulerTest.FirstInFirstOutResumesAJobWithSeveralCheckpointsFirst`.
- **Cost:** None.
