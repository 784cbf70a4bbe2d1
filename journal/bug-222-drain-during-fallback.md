# Bug 222: a drain during the try on one worker refused a job

- **Found by:** A model tester.
- **Symptom:** After `drain` and `undrain` of the largest worker, a job that fits it was refused.
- **Cause:** The try on one worker of bug 123 counted as made when it started, and any failure ended it.
- **Fix:** Only a failure with all the memory that a fallback may have ends it. Otherwise the job pauses until the worker
  returns. A worker that is down or draining counts when the fallback is chosen.
- **Tests:** `tests/faults/capacity/drain_during_fallback_causes_refusal.py`,
  `MemoryFallbackTest.AFallbackWaitsForItsWorker`, which also kills the worker.
