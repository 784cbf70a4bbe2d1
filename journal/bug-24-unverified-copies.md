# Bug 24: unverified copies gave the all-clear

Found by a model tester. A worker that returned with damaged files was shown with `0 with missing copies` before it had
read them.

**Cause.** The heartbeat said nothing of the verification.

**Fix.** It has `unverified_file_count`. While that is positive on any worker the count is never 0, and that worker's
copies make no other `drained`. The files stay readable, since each read verifies what it delivers.

**Test.** `tests/faults/storage/unverified_copies_count_after_restart.py`,
`ReplicationTest.NothingIsRepairedOrDrainedWhileAHolderHasUnverifiedFiles`.

**Cost.** After a restart the all-clear waits until the worker has read its whole store. Workers of earlier releases do
not report the field.
