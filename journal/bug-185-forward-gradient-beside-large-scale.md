# Bug 185: with a weight limit, a large scale erases the derivative of other gates

**Found by.** A model tester.

**How it showed.** With rx(t), rz(1000 t) and cutoff 1e-3, a derivative of -1 was 0.

**Cause.** The forward mode of bug 60 divided a parameter's tangent by its largest scale, so the branches of its other
gates failed the branch test.

**Fix.** The divisor is the value closest to 1 in the range of the parameter's nonzero scales. It is at least 2^-44 of the
largest scale, which keeps the sums in range.

**Test.** `tests/faults/engine/forward_gradient_lost_beside_large_scale.py` and `GradientSweepTest`.

**Cost.** The pass of a parameter with unequal scales above 1 keeps more terms.
