# Bug 76: a coarser cutoff's bar exceeds `truncated_l1`

**Found by.** A model tester.

**How it showed.** 23 of 1,286 jobs with unusual lists had such a bar, up to 2.7 times the bound.

**Cause.** The distance from the finest estimate plus its bar had no cap.

**Fix.** Every estimate passes one function, which takes the plain value and its rigorous bound where that is narrower.

**Test.** `coarse_cutoff_bar_exceeds_l1_bound.py`.

**Cost.** None.
