# Bug 495: a spread run's claim without a deadline barred all backfilling

- **Found by:** A model tester.
- **Symptom:** A long job held one of two workers. The other was idle, and a job of seconds stayed `queued`.
- **Cause:** `block_run` set `backfill_deadline` only when a run was first blocked, and to 0 unless its placement was
  exclusive. A spread run has no such placement before its forecast, or behind a claim that it cannot backfill. Its later
  claims kept the 0, and a worker's deadline is the minimum over its claims.
- **Fix:** The deadline is set at the blocked run's first exclusive placement. It is still set only once, so backfilled
  runs cannot postpone it.
- **Tests:** `PlanTest.ASpreadRunThatIsBlockedBehindAnotherClaimPermitsBackfilling` and the slow
  `tests/faults/capacity/expired_claim_idles_worker.py`. Both fail without the fix. 1,000 simulation seeds pass.
- **Cost:** Such a run can now be delayed by a backfilled run with a wrong forecast, like any other spread run.
