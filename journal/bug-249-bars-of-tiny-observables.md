# Bug 249: the error bars of a tiny observable are too small

**Found by.** A model, as a suspicion.

**How it showed.** With the observable and the cutoffs times 1e-170 or 1e-290, the relative bar of an Ising ring fell from 0.060
to 0.047, and three repetitions were trusted instead of one. Factors from 1e-150 to 1e99 changed nothing, and a coefficient over
1e100 is refused as documented. A coefficient and a parameter's `scale` of 2^300 each made all `gradient_errors` null.

**Cause.** The squared norms of the steps underflowed to 0, which removed S, T and W from the bar. The squares of the
derivatives' errors underflowed or overflowed.

**Fix.** If all coefficients are below 2^-256, a result stores the squared norms of the operator times `norm_scale`, and only the
output divides by it. The derivatives' errors are scaled by a power of two before they are squared.

**Test.** `tests/local/test_observable_scale.py`.

**Cost.** One more optional field in a stored result.
