# Bug 276: a fallback ignored added workers

- **Found by:** A model tester.
- **Symptom:** A job that had fallen back to one worker for memory, and lost it, stayed paused although five added
  workers could hold it together.
- **Cause:** `fallbacks.worker_count` stayed 1, so only the largest live worker counted.
- **Fix:** If a fallback's live workers fail while a larger one is missing, the fallback is deferred and the run spreads.
  If all live workers fail, it tries those that are larger than the one that failed, and then pauses. It returns to the
  fallback when a larger worker is live.
- **Tests:** `tests/faults/capacity/fallback_ignores_added_workers.py`, and in `MemoryFallbackTest`
  `AFallbackWithoutItsWorkerSpreadsOverAddedWorkers`, `AFallbackWithoutItsWorkerOmitsTheSmallWorker` and
  `AFallbackResumesOnItsWorkerWhileAnotherIsDown`. The script now finds the fallback in the leader's log instead of a
  short-lived status message, and has longer timeouts: on a loaded machine, 1 of 15 runs was still `running` after 60 s.
- **Cost:** Such a job makes more attempts before it pauses, and they can take all live workers.
