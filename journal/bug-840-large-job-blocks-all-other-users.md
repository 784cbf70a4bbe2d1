# Bug 840: a job on nearly all memory blocked every other user

- **Found by:** A model tester.
- **Symptom:** A long job used 80% of two workers' memory. Another user's job of 20 ms stayed `queued` for as long as it ran.
- **Cause:** Above an estimate of 85%, an attempt ignores its estimate, and no run could start beside it. Nothing limited the
  wait of a larger run either, since critical and spread runs were never suspended for another user.
- **Fix, small runs:** Such an attempt reserves 95% of each worker, whatever its estimate, and the small runs of users without
  a thread start in the rest. The worker extends their reservations only within that reserve. The large run has its workers to
  itself only after an allocation has failed on all of them. A failure beside another run never counts toward a refusal, so every job
  that fitted still fits.
- **Fix, other runs:** A run that has been blocked for 60 s suspends the runs of users with more usage, once those have had a time
  slice, unless they end within 5 minutes. It then keeps its memory for a slice itself. A slice is 60 s, or ten times the
  predicted save and restore of the larger of the two runs. The 500 MB/s for each member in that prediction is an assumption.
- **Wrong guess:** That a run which fails beside a small one needs no precedence. It then waited for that small run to end, and six cases
  of `OutgrownForecastTest` failed. It now keeps the turn of its first start.
- **Rejected, without an implementation:**
  - A slice as long as the run had waited. A job that had queued for hours would block all others for hours.
  - Returning to shared workers after the failed step. A saturated operator would fail again with each small job.
  - Pilots beside such an attempt. They take a sixteenth of the memory, and a short job needs no forecast.
- **Tests:** `tests/faults/capacity/large_job_blocks_all_other_users.py`, `HugeJobTest`, `AttemptMemoryTest`.
- **Cost:** A job that needs over 95% of the memory can restart once from its saved layer. Small jobs then wait for its time slice.
  While a job that needs all workers waits for a slice, workers that the other jobs do not need are idle.
