# Bug 316: one wave of crashes failed another user's sweep of short points

- **Found by:** A model tester.
- **Symptom:** After one crash of each of eight workers, a sweep that had never been alone on a worker failed with "has
  crashed a worker 4 times".
- **Cause:** The exception in the fix of bug 296 applied to every worker that had not yet reported the suspected job's
  attempt. With short points, that was nearly every dead worker.
- **Fix:** The exception applies only to a worker that has sent a heartbeat since the job became a suspect.
- **Tests:** `CrashTest.AnAttemptThatADeadWorkerNeverReportedIsNotItsOnlySuspect`, and the slow
  `tests/faults/recovery/crashes_fail_other_users_short_sweep.py`.
- **Cost:** A job that crashes a worker before its next heartbeat can take more crashes to fail.
