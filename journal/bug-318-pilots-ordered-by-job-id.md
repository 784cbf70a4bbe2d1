# Bug 318: a job with a higher priority waited for the pilots of a whole batch

- **Found by:** A model tester.
- **Symptom:** After a batch of 300 jobs on two threads, jobs of milliseconds with `--priority 100` were still queued
  after 30 s. So was the new job of a repeated Slurm batch, behind outdated jobs.
- **Cause:** Pilots were ordered by job id, and no run started without a forecast while its user had a thread and several
  pilots were pending.
- **Fix:** The users take turns, and a user's pilots go by priority and submission. A job that outranks its user's running
  ones starts its first run without a forecast. The script's urgent jobs took 9 s with the order alone, and under 1 s
  with both.
- **Tests:** `PilotOrderTest`, and `tests/faults/clients/pilots_of_batch_delay_priority_job.py`.
- **Cost:** A scheduling pass that can order a pilot sorts the pending ones. Pilots in progress are not preempted.
