# Bug 121: one slow save delayed the next

Found by a model tester. After a stop of 10 s during a save, over 70 s of work stayed unsaved.

**Cause.** The last save's cost was taken as that of the next.

**Fix.** The save at 60 s also happens if the save before the last predicts a cost under 5%. A slow first save still
lengthens the next interval, since nothing tells it from a costly one. Assuming the default cost before it broke two
tests of the schedule's limits, and was dropped.

**Test.** `tests/faults/capacity/save_interval_exceeds_limit.py`, `SaveScheduleTest.OneSlowSaveDoesNotDelayTheNext`.

**Cost.** One early save when saves turn costly for good.

**Open.** `tests/faults/capacity/slow_first_save_delays_next_save.py` shows the slow first save.
