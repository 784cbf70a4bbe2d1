# Bug 117: a long evaluation ignored cancellation

- **Found by:** A model tester.
- **Symptom:** After `cancel` or a peer's crash, the attempt kept its thread and memory for minutes, and the next one
  was refused.
- **Cause:** The flag was read only between round groups.
- **Fix:** It is also read for each evaluated term, block of the table, streamed bucket and range of the thread pool.
- **Tests:** `tests/faults/scale/cancelled_evaluation_causes_refusal.py`,
  `tests/faults/scale/worker_crash_during_evaluation_causes_refusal.py`,
  `ThreadPoolTest.CancellationSkipsTheRemainingRanges`.
