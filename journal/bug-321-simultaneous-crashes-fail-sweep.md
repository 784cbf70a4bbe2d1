# Bug 321: simultaneous crashes of three workers failed a sweep without a retry

- **Found by:** A model tester.
- **Symptom:** Three workers were aborted once, and a job with three cutoffs failed. One run on all three continued.
- **Cause:** Crashes counted by attempt, and a sweep has one attempt for each run.
- **Fix:** Once a crash has counted, another counts only if its run has crashed before.
- **Tests:** `CrashTest.ASweepIsRetriedAfterSimultaneousCrashesOfItsRuns`.
- **Cost:** Each run of a sweep that does cause crashes can crash its worker once more before the job fails.
