# Bug 70: a weight limit causes an error of 13 tolerances in trusted values

**Found by.** A model tester.

**How it showed.** `max_weight` 2 removed 10,153 terms with the value 1. All cutoffs agreed.

**Cause.** The floor of 3 S covers at most 9 terms of one sign.

**Fix.** The unseen error (bug 66) also lists the branches that exceed a weight limit, at any magnitude.

**Test.** `weight_limit_error_exceeds_bar.py` and `test_weight_limit_in_a_tolerance_job`.

**Cost.** None beyond that of bug 66.
