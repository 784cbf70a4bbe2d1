# Bug 59: derivatives are 0 where tangents cancel

**Found by.** A model tester.

**How it showed.** A derivative of 13,431 times the cutoff was 0 at 17 of 8,000 points.

**Cause.** A tangent that cancelled by chance was raised to at most 64 times the cutoff, which later sines undid. A
search found a twin with the same rate: it was not raised at all while the coefficient was large, although a later gate
can cancel that.

**Fix.** The forward pass raises every tangent that falls below about a quarter of its partial sums, without a cap.

The backward pass cannot undo that, and the remainders spread: a chain of depth 3 at cutoff 1e-10 peaked at 160,000
terms instead of 3,677. A cap of 4,096 cutoffs still gave 74,000. The backward pass therefore skips the gates outside
the observable's light cone, which gives 6,806.

My first version replaced the tangent by that quarter. A differential test then lost 3e-4 of a derivative at cutoff
1e-12, with angles of pi/4 and shared probes, apparently because two replaced tangents were equal and cancelled exactly.
The raise is now added, and its fraction is irrational.

**Test.** `tests/faults/engine/derivative_lost_when_tangents_cancel.py` and `GradientSweepTest`. In 24,000 points of
cancelling and mirrored circuits, the largest error fell from 13,431 to 210 times the cutoff. In 45,000 points on rings,
with and without symmetry, it was 36 cutoffs for each site; another seed had given 3,333 before.

`TermsKeptForTheGradientChangeTheValueByAboutTheCutoff` bounded one point's change by the cutoff, and failed with 1.12
cutoffs. Of 200 neighboring points, 46.5% exceeded that before the fix and 47% after it. The RMS change went from 1.39 to
1.45 cutoffs, and the RMS error from 2.88 to 2.83. The test now bounds both over 100 points.

**Cost.** On ten chains and QAOA lattices, together with bug 58, branches changed by 0.83 to 2.7 times, and peak terms
by 0.50 to 1.85 times. The largest increases are at cutoffs of 1e-9 and below.

The light cone does not help if the observable covers the register. The four shallow jobs of `StreamedOrbitWidthTest`, at
cutoff 1e-12, took 1.2 s together, and now take 53 s and up to 3.1 GB (single runs). They are now separate test cases.

## A second attempt, for 0.9.0

The least probe is 1/64, and a tangent keeps 0.255 of its partial sums, so the worst resolution is 251 cutoffs. The table has the branches of
`ansatz` and the RMS error of its gradient against the cutoff 2e-6.

| Minimum of a cancelled tangent | Branches at 1e-4, 2e-5 | RMS error at 1e-4, 2e-5 |
|---|---|---|
| 0.255, as before | 5.6e6, 2.46e7 | 3.3e-3, 8.1e-4 |
| 0.49 | 9.4e6, 5.15e7 | 2.7e-3, 5.5e-4 |
| 0.51 if the gate also cancels the coefficient, else 0.255 | 5.8e6, 2.56e7 | 3.3e-3, 7.7e-4 |

Both were built, and neither was kept. The second row gains less than a lower cutoff does for the same work.

The third passes the expected failure, but does not remove the kind. In 9,000 points of two or three rotations that cancel, with derivatives of 70 to 330
cutoffs, 17 lost over 128 cutoffs instead of 127 at the cutoff 1e-5, and at most 170 instead of 240. At 1e-8, 62 did as before: that raise has to be
reversible, and a truncation error in the backward pass could flip a condition on the coefficient. It also failed
`TermsKeptForTheGradientChangeTheValueByAboutTheCutoff`, with 53 points for the required 54.

Ordinary truncation errors of `ansatz` reach 200 to 260 cutoffs too, so these losses are no larger than those of other derivatives.
