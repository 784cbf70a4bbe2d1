# Bug 494: a new leader applied `resume --from-start` to a running job

- **Found by:** A model tester.
- **Symptom:** A job had recovered from a stall while no leader was up. A request that reached the next leader discarded its
  saved layer, although the command does nothing to a running job.
- **Cause:** The fix of bug 455 took every job with an inherited stall for paused.
- **Fix:** The request applies only to a job that is paused. While a job with an inherited stall has neither paused nor
  computed under this leader, the answer is 503, which clients retry.
- **Tests:** `tests/faults/capacity/from_start_restarts_running_job.py` failed in 2 of 4 runs without the fix.
  `from_start_ignored_during_failover.py --cut-off` covers a stall that persists.
- **Cost:** For such a job, the command waits until the new leader has paused it again.
