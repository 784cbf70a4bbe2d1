# Bug 286: with a weight limit, a derivative at the angle 0 is far outside its bar

**Found by.** A model tester.

**How it showed.** An ansatz at t = 0 with `max_weight` 2 gave 0 ± 2.9e-4 for -0.267, and met its tolerance. A Hubbard chain at
U = 0 with `max_majorana_length` 4 failed in the same way.

**Cause.** The bar saw a weight limit only through the truncated norm of the coefficients. At the angle 0 the removed strings have
a tangent and no coefficient.

**Fix.** Rounds and weight checks sum the squared tangents that they remove. In a parameter's pass those are exact derivatives.
Their 2-norms, added over the growth steps, enter the derivative's bar with the factor that a value's bar has for a weight limit.

In 600 random jobs on 4 to 10 qubits, with the fix of bug 287, against state vectors:

| Parameter | Jobs | Misses | Worst error / bar | Geometric mean of the bars |
|---|---|---|---|---|
| 0 | 189 | 30 → 0 | 1.36e+05 → 0.323 | 0.0294 → 0.497 |
| 1e-07 | 105 | 2 → 0 | 2.14 → 0.24 | 0.0463 → 0.115 |
| 0.001 | 105 | 0 → 0 | 0.668 → 0.328 | 0.259 → 0.821 |
| 0.05 | 108 | 0 → 0 | 0.273 → 0.273 | 1.07 → 1.39 |
| 0.3 | 93 | 0 → 0 | 0.189 → 0.189 | 7.26 → 7.45 |

**Test.** `weight_limit_derivative_exceeds_bar_at_zero_angle.py`, `test_derivative_that_a_weight_limit_removes_at_the_angle_zero`,
and the case `weight_limited_gradient` of `CorrectionBitsTest`.

**Cost.** The wider bars above, one reduction in each step of a parameter's pass, and one optional field in `error_scales`.
