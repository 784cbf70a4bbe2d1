# Bug 72: a derivative misses a tolerance that is reported as met

**Found by.** A model tester.

**How it showed.** A derivative was 44 tolerances off, with `stop_reason` `tolerance` and no warning.

**Cause.** The tolerance applied to derivatives only below 2,048 stored terms.

**Fix.** A run meets its tolerance only if all derivatives do. Otherwise it refines, or names the limit and warns. The
forecast and `Objective` use the derivatives' bars too.

**Test.** `gradient_exceeds_met_tolerance.py`, `test_tolerance_applies_to_the_derivatives_of_a_large_operator` and
`test_derivative_beyond_the_tolerance_warns`.

**Cost.** Gradient jobs with a tolerance need more terms; journal/error-bars.md has the figures.
