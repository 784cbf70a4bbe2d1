# Bug 1465: restarts for lack of capacity never pause a job

- **Found by:** A model, by listing the ways in which an attempt ends. Bug 1132 was such a loop.
- **Symptom:** A run that failed for capacity without ever reaching a refusal restarted without end, and stayed `running`.
- **Cause:** These restarts did not count as interruptions, since a growing run needs several.
- **Fix:** From the thirteenth that starts from the same saved step, each counts as an interruption, with its backoff, message and
  pause. The run keeps trying, so no result or refusal changes.
- **Cost:** A run that needs more than twelve such restarts shows them in `recovery_count`.
- **Test:** `StallTest.EndlessRestartsForCapacityPauseTheJob`.
