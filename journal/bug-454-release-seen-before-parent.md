# Bug 454: an attempt failed for memory that another was just releasing

- **Found by:** CI under load, in `AttemptMemoryTest.TheAttemptThatOverranIsStopped` under TSan.
- **Symptom:** "140 bytes of memory are required and the limit is 100 bytes", after the other attempt had been stopped.
- **Cause:** A release lowered the attempt's budget before the worker's. A thread that looked in between saw
  no cancelled attempt with memory, did not wait, and failed its last try.
- **Fix:** A release lowers the parent first.
- **Tests:** That test. Under TSan on two cores it failed 5 of 20,990 repetitions before, and none of 24,274 after.
