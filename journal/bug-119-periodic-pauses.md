# Bug 119: periodic pauses were never mitigated

Found by a model tester. A member that was stopped for 2 s of every 2.5 s slowed its job six- to eightfold, and stayed.

**Cause.** A member had to be slow in four consecutive windows, and the steps between two pauses filled a normal one.

**Fix.** A member is also a straggler if its delays in a period of 10 s, without the longest, take over 40% of it and no
share has changed. That alone missed stops of 0.4 s in every 0.5 s, probably since a member's timings omit the pauses in
which it waits. So each member also measures its own pauses with a timer thread, against the same limit. The leader
evicts a straggler of either kind as any other.

**Test.** `tests/faults/recovery/periodic_pauses_are_never_mitigated.py`, also run with `--short`;
`ShareBalancerTest.RepeatedPausesMakeAStragglerButOneDoesNot`, `PauseMeterTest`.

**Cost.** Each member of a spread run wakes a thread 20 times a second.
