# Bug 187: the refiner reads out of bounds, so `points` depends on the thread count

**Found by.** A model tester, in the fix of bug 74.

**How it showed.** With `accuracy` and a weight limit, one job ended with `no_improvement` after 2 of 30 steps on one thread,
and met its tolerance on four.

**Cause.** The stop rule indexed the steps of earlier cutoffs. Since dropped steps return, those can have fewer.

**Fix.** A cutoff that ended before the step is no evidence that the weight limit causes the error.

**Test.** `returned_steps_read_out_of_bounds.py`.

**Cost.** None.
