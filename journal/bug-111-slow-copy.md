# Bug 111: a slow copy restarted for ever

Found by a model tester. Below 2 MB/s a large file was never copied, and after 5 s the job was paused with a false
cause.

**Cause.** An order had a fixed deadline. The message compared the copy count with `resources.workers`.

**Fix.** Each heartbeat lists the copies that are queued or running, and extends their deadlines. The worker itself
times out only without bytes, and continues on a new connection if one closes after progress. The message needs fewer
than two usable machines and no copy in progress.

**Test.** `tests/faults/storage/slow_link_never_completes_copy.py`, `ReplicationTest.ACopyInProgressHasNoDeadline`.

**Cost.** An optional heartbeat field. A slow copy no longer moves to another target.
