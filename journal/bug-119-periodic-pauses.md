# Bug 119: periodic pauses were never mitigated

Found by a model tester. A member that was stopped for 2 s of every 2.5 s slowed its job six- to eightfold, and stayed.

**Cause.** A member had to be slow in four consecutive windows, and the steps between two pauses filled a normal one.

**Fix.** A member is also a straggler if its delays in a period of 10 s, without the longest, take over 40% of it and no
share has changed. The leader then evicts it as any other.

**Test.** `tests/faults/recovery/periodic_pauses_are_never_mitigated.py`,
`ShareBalancerTest.RepeatedPausesMakeAStragglerButOneDoesNot`.
