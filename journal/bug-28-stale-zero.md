# Bug 28: a stale 0 at a worker's return

Found by a model tester. For up to one update, a worker with an empty disk was `up` beside `0 with missing copies`.

**Cause.** Changes of the catalog did not invalidate the count.

**Fix.** A cleared inventory, a file that was lost without an order, a drain and a disk failure make the count null
until it is recomputed.

**Test.** `tests/faults/storage/stale_zero_missing_copies_at_return.py`,
`ReplicationTest.TheCountIsNeverZeroAfterALossUntilTheRepair`.
