# Bug 322: a long partial result lagged behind the saved layer

- **Found by:** A model tester.
- **Symptom:** With a result above 32 KiB, a paused job's `result --partial` had 6 steps at a saved layer of 10.
- **Cause:** Such a result was written at most every 5 s, and neither at a save nor at a suspension.
- **Fix:** It is also written before each of those.
- **Tests:** `WorkerTest.ALongPartialResultIsPublishedWithASave`.
- **Cost:** With a result above 32 KiB, each save waits for one more file and its sync. This was not measured.
