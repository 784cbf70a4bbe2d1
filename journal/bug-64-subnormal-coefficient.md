# Bug 64: a subnormal coefficient fails the job

**Found by.** A model tester.

**How it showed.** "the operator has 50 terms; expected 51".

**Cause.** A coefficient that the operator's scale rounds to 0 was counted as a term, but with orbits a stored 0 is
absent.

**Fix.** Such a term is not loaded.

**Test.** `tests/faults/engine/subnormal_coefficient_fails_the_term_count_check.py` and `ArithmeticRangeTest`.

**Cost.** None.
