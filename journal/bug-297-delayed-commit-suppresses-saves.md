# Bug 297: one delayed commit suppressed all later saves

- **Found by:** A model tester.
- **Symptom:** After the target of a pending save had been down for 250 s, the run made no further save, and 287 s were
  unsaved.
- **Cause:** A save is skipped if the run would end before its commit. The predicted time of the commit included the
  outage.
- **Fix:** For that decision the prediction is at most four times the default for the operator's size.
- **Tests:** `SaveScheduleTest.ACommitThatAnOutageDelayedDoesNotSuppressLaterSaves`.
- **Cost:** Below 12.5 MB/s, a run can start one save that it does not need. Not timed.
