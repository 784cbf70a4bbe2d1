# Bug 1321: `save` succeeded for an abandoned checkpoint

- **Found by:** A model, by reading. The simulated cluster showed it; it was not repeated on real processes.
- **Symptom:** A suspended run's only copy was lost before it had been copied. `save` succeeded, with no saved layer.
- **Cause:** The end of the pending checkpoint counted as its commit, unless the attempt had been interrupted.
- **Fix:** The request remembers the checkpoint's state file, and succeeds only if the committed manifest names it and has no
  missing file. That covers every reason for abandoning a checkpoint.
- **Test:** `PlannedStopTest.ASaveFailsIfItsCheckpointIsAbandoned`.
