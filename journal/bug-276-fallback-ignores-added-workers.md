# Bug 276 (open): fallback ignores added workers

- **Found by:** A model tester.
- **Symptom:** A job that has fallen back to one worker for memory, and loses it, stays paused although added workers could hold it.
- **Cause, from the code:** `fallbacks.worker_count` stays 1.
- **Test:** `tests/faults/capacity/fallback_ignores_added_workers.py`, an expected failure.
