# Bug 911: a job with `accuracy` restarted from layer 0 beside a pending series state

- **Found by:** A model tester, in a recorded history.
- **Symptom:** A worker was lost between the end of the last level and the commit of the series state, normally under 1 s. The job
  repeated all its levels, with equal `points`.
- **Cause:** `start_attempt` took the pending series state as the latest checkpoint, and so skipped the committed layer. It then looked for a
  series state only among the committed manifests.
- **Fix:** The plan has both: the pending state, and the committed layer in case that state cannot be read.
- **Test:** `RecoveryTest.RestartBesideAPendingSeriesStateGetsThatStateAndTheSavedLayer`.
