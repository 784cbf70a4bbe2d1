# Bug 373: a sweep that waited for threads was shown as `running`

- **Found by:** A model tester's recorder and checker, rerun with overlapping faults.
- **Symptom:** After a change of leader, a sweep was `running` for 30 s with no worker and no message, while other jobs
  had the threads. It then continued.
- **Cause:** A new leader marks all runs of a job without attempts as recovering, which counted as running. But it
  restarts only the first at once, and the others wait for their turn.
- **Fix:** A requeued run does not make its job `running`, so the message says what it waits for.
- **Tests:** `RecoveryTest.ARunThatANewLeaderHasRequeuedIsQueued`.
- **Cost:** None.
