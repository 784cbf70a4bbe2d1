# Bug 68: an irrelevant field hides the error

**Found by.** A model tester.

**How it showed.** A field that changes no value cut the correction to 7 of 1,000 steps. The value was 16 tolerances off
and trusted.

**Cause.** The bar took the correction for the whole coherent error, also beyond its horizon.

**Fix.** Branches that were truncated before the lags of full weight count in full in the unseen error (bug 66).

**Test.** `tolerance_met_beyond_correction_horizon.py` and `test_bath_whose_field_ends_the_correction_early`.

**Cost.** Long runs have wider bars; journal/error-bars.md has the figures.
