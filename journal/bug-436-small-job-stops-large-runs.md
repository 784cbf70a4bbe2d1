# Bug 436: a small, long job stops runs that outgrow their forecasts (open)

- **Found by:** A model tester.
- **Symptom:** On one worker, each large run discarded itself for lack of memory, and stayed queued until a later job of
  2 MB ended. 0.5.0 starves them too, but discards one of four runs instead of all.
- **Cause:** The evicted small run restarts at once, and a running attempt cannot evict it. After the discard, the large
  run counts as blocked later than the small one started.
- **Fix:** None was tried. A candidate compares with the large run's own `scheduled_at`, also while it has an attempt.
- **Tests:** `capacity/small_job_discards_large_runs.py`, an expected failure.
