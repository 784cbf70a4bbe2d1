# Bug 373: a recovering job that waited for threads was shown as `running`

- **Found by:** A model tester's recorder and checker, rerun with overlapping faults.
- **Symptom:** After a change of leader, a sweep was `running` for 30 s with no worker and no message, while other jobs
  had the threads. It then continued.
- **Cause:** A run counted as recovering, and so as running, until it got an attempt or had to wait for memory.
- **Fix:** After 15 s without an attempt it is `queued`, and the message says what it waits for.
- **Tests:** `RecoveryTest.ALostRunThatFindsNoFreeThreadIsQueued`.
- **Cost:** None.
