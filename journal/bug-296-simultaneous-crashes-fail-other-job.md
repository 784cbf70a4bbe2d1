# Bug 296: a job that crashed several workers at once failed another user's job

- **Found by:** A model tester.
- **Symptom:** After one wave of crashes whose reports named no job, the other job failed with "has crashed a worker 3
  times".
- **Cause:** The suspects were a worker's attempts at the end of its session. After the first reports, the leader had
  removed one job's attempts from the other dead workers, so the remaining job seemed to have been alone there.
- **Fix:** A removed attempt stays a suspect until a heartbeat of the worker no longer lists it. The exception is one that
  was discarded to start a suspected job there.
- **Tests:** `tests/faults/recovery/simultaneous_crashes_fail_other_users_job.py`,
  `CrashTest.AnAttemptThatWasRemovedFromADeadWorkerStaysASuspect`.
- **Cost:** An OOM kill just after another job's attempt was removed counts as shared, so a job can take more crashes to
  fail.
