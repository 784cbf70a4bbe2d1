# Bug 27: a new leader did not count an operator without a live copy

Found by a model tester. After a change of leader the count fell from 1 to 0 while both holders were down.

**Cause.** Only jobs with a blob on the workers or a known holder were queued for counting.

**Fix.** `finish_loading` queues every job that has a manifest.

**Test.** `tests/faults/recovery/new_leader_ignores_missing_operators.py`,
`ReplicationTest.TheCountIsNeverZeroAfterALossUntilTheRepair`.
