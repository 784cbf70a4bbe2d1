# Bug 436: a small, long job stopped runs that outgrew their forecasts

- **Found by:** A model tester.
- **Symptom:** On one worker, each large run discarded itself for lack of memory, and stayed queued until a later job of
  2 MB ended. 0.5.0 starves them too, but discards one of four runs instead of all.
- **Cause:** The evicted small run restarts at once, and a running attempt could not evict it. After the discard, the large
  run counted as blocked later than the small one started. A new leader counted every adopted run as earlier.
- **Fix:** An attempt stays if only later runs of the least size hold its memory, and evicts them once it waits for that
  memory. They do not restart while it waits. A run that stops for lack of memory is blocked as of its `scheduled_at`.
  A new leader compares adopted runs of the least size by submission.
- **Rejected:** Using `scheduled_at` for every blocked run, since a run that a critical one has evicted would evict that one
  in turn. Comparing all adopted runs by submission, since a leader change would suspend large runs that had their turn.
- **Limit:** A blocked run waits for the larger adopted runs to end, even if they had overtaken it.
- **Tests:** `tests/faults/capacity/small_job_discards_large_runs.py`, `OutgrownForecastTest`.
- **Cost:** A small job does not start on a worker while a run there waits for memory. With
  `PAULIMESH_NIGHT_SEEDS=10`, the five mean makespans change by under 0.5%.
- **Seen:** Of 1,000 random schedules, seed 551 now fails with "two spread runs share worker", in the pass that ends an
  adoption. From its events, one of them is an attempt that had already ended under the previous leader; this was not
  confirmed.
