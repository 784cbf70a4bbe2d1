# Bug 366: a deferred fallback took more workers than `resources.workers`

- **Found by:** A model tester, from the code of the fix of bug 276. It was reproduced only in the simulator.
- **Symptom:** A job for two workers ran on three, after it had run out of memory during a rolling upgrade.
- **Cause:** `defer_fallback` counted all larger workers, also those of another arithmetic version.
- **Fix:** It counts those that can run the job, up to `resources.workers`.
- **Test:** `MemoryFallbackTest.ADeferredFallbackTakesNoMoreWorkersThanTheJobAllows`.
- **Cost:** None.
