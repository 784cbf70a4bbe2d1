# Bug 453: a slow pilot outlasted the wait for its memory

- **Found by:** CI under load, in `ForecastRunnerTest.AnAttemptWaitsForTheMemoryOfAPilot` under TSan.
- **Symptom:** The attempt failed for memory after 10 s.
- **Cause:** A pilot is limited in processor time, and the wait of bug 451 in real time.
- **Fix:** An attempt that has waited for 2 s interrupts the pilots. They start again once no attempt waits.
- **Tests:** `ForecastRunnerTest.ASlowPilotIsInterruptedForAnAttemptAndRepeated`.
- **Cost:** An interrupted pilot repeats its work.
