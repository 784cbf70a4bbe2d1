# Bug 59: derivatives are 0 where tangents cancel

**Found by.** A model tester.

**How it showed.** A derivative of 13,431 times the cutoff was 0 at 17 of 8,000 points.

**Cause.** A tangent that cancelled by chance was raised to at most 64 times the cutoff, which later sines undid. A
search found a twin with the same rate: it was not raised at all while the coefficient was large, although a later gate
can cancel that.

**Fix.** The forward pass always keeps a quarter of a tangent's partial sums. The backward pass cannot undo that, and
the remainders spread: a chain of depth 3 at cutoff 1e-10 peaked at 68,000 to 160,000 terms, for fractions of 1/16 and
1/4, instead of 3,677. A cap of 4,096 cutoffs still gave 74,000. The backward pass therefore skips the gates outside the
observable's light cone, which gives 5,285.

**Test.** `tests/faults/engine/derivative_lost_when_tangents_cancel.py` and `GradientSweepTest`. In 24,000 points of
cancelling and mirrored circuits, the largest error fell from 13,431 to 265 times the cutoff.

**Cost.** On ten chains and QAOA lattices, together with bug 58, branches changed by 0.63 to 2.0 times, and peak terms
by 0.40 to 1.54 times. The largest increases are at cutoffs of 1e-10 and below.
