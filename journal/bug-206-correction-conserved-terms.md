# Bug 206: conserved terms enter the correction of a large operator

**Found by.** A model, while it measured the cost of bug 66.

**How it showed.** From 16,384 stored terms on, the correction of a mean double occupancy off half filling was 1/12 too
large. The bars covered that, so each finer cutoff trusted fewer steps. A job ended at the cutoff 7e-15 with 2 of 30 steps
and blamed `max_terms`.

**Cause.** The control variate subtracted the reported value from that of the sample. The value includes the conserved
terms, which are in no sample.

**Fix.** The control variate omits them. That job now trusts 19 steps.

**Test.** `test_conserved_terms_do_not_enter_the_correction_of_a_large_operator`.

**Cost.** None.
