# Bug 417: a J1-J2 honeycomb model needs 2,900 times the terms

**Found by.** A model tester, in the fix of bug 413.

**How it showed.** An Ising quench with the tolerance 0.01 stored 2,096,965 terms instead of 725.

**Cause.** Each site has 3 strong and 6 weak bonds, and any spin with over 8 neighbors was a hub.

**Fix.** With up to 18 neighbors, that limit applies to the number of equal bonds with the same ratio of 1-norm to 2-norm.
The largest such number over the weakest bonds counts, so strong bonds mask no weak ones. Dense graphs remain hubs by
their shared neighbors (bug 415).

**Test.** `tests/faults/physics/honeycomb_next_coupling_misses_tolerance.py`.

**Cost.** None measured; the job stores 725 terms again. Triangular and cubic lattices with `next_coupling` 0.2 remain
hubs, with the cost of bug 413.
