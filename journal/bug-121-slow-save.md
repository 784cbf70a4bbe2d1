# Bug 121: one slow save delayed the next

Found by a model tester. After a stop of 10 s during a save, over 70 s of work stayed unsaved.

**Cause.** The last save's cost was taken as that of the next.

**Fix.** The save at 60 s also happens if the save before the last predicts a cost under 5%. A first save has no such
predecessor, so it counts as an outlier if it costs over four times the default of 30 ns for each term. Distrusting every
first save broke two tests of the 10% limit. So above 25 million terms for each member, where a real cost of 3 s is
plausible, a first save that is slow by less than that factor counts as a costly one.

**Test.** `tests/faults/capacity/save_interval_exceeds_limit.py`, `slow_first_save_delays_next_save.py` beside it,
`SaveScheduleTest.OneSlowSaveDoesNotDelayTheNext`.

**Cost.** One early save when saves turn costly for good, or are from the start.
