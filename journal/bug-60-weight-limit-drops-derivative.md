# Bug 60: a branch that a weight limit blocks has no derivative

**Found by.** A model tester.

**How it showed.** rzz(a) with X0 and `max_weight` 1 had the value cos(a) and the derivative 0.

**Cause.** The backward pass restores the operator by inverse rotations, which is right only if what was truncated is
small.

**Fix.** With a weight limit, the gradient is computed in forward mode: one pass for the values, and one for each
parameter, whose tangent is then its exact derivative. Dividing by the blocked cosines was rejected: it amplifies errors
exponentially, as with noise, and cannot restore the terms that a sweep removes after Clifford gates.

**Test.** `tests/faults/engine/weight_limit_drops_the_cosine_derivative.py`, and `GradientSweepTest` against finite
differences.

**Cost.** Such a job takes 1 + P passes for P parameters, instead of two for each initial state.
