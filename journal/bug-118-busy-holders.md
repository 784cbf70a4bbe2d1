# Bug 118: a restore waited for stalled transfers

Found by a model tester. A paused leader's 32 downloads kept all slots of both holders for 60 s.

**Cause.** A stalled transfer ended only at its timeout.

**Fix.** A request that finds no slot ends the transfers that have moved no byte for 15 s.

**Test.** `tests/faults/recovery/restore_waits_for_busy_holders.py`, `FileServerTest.AStalledTransferYieldsItsSlot`.
