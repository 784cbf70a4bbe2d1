# Bug 1061: the first losses of a large step exceed the bar of a term budget

Found by a model developer, while checking the fix of [bug 1060](bug-1060-late-losses-exceed-bar.md).

**Symptom.** Two of 128 runs of `release_families` miss their bar at one step. `extended_hubbard_4` at 1e4 terms errs by 8.2e-5 at step 3, which is 1.26 bars, and
`hofstadter_lattice_3` at 4e4 terms by 7e-5 at step 2, which is 1.17 bars.

**Cause.** The correction is a midpoint rule. The bar took its relative error as f^2 / 24, for a frequency f that follows from the rotation of a period, here 0.19. But the first losses also grow
10 to 30 times from one period to the next. The losses of the second problem are 6e-6, 1.8e-4 and 1.2e-3, so their second difference alone explains half of its error.

**Fix.** With a growth rate k, the error is up to (f + k)^2 / 24. The rate is that of the total loss so far, so the jumps after a selection hardly count. What k adds, at most the
whole loss, is the least share of a loss that counts as faded (`compute_growth_share`). There is no new constant.

| Option, on 26 problems of `release_families` at 1e4 and 4e4 terms | Largest error / bar | Steps trusted to 0.01; 0.001 | Steps of 12x12 at 6.4e5 terms trusted to 0.01 |
|---|---|---|---|
| Before | 1.26 | 1,242; 781 | 47 |
| That share added to the faded one | 0.85 | 1,207; 732 | 46 |
| **The larger of both shares** | 0.85 | 1,229; 747 | 47 |

The remaining 0.85 is the late revival of [bug 910](bug-910-revival-exceeds-bar.md). Moving a loss to its centroid had left 0.99 bars by arithmetic, and was not built.

**Tests.** `test_bars_cover_the_first_losses_of_a_large_step` and `CorrectionSeriesTest.GrowthOfAPeriodsLossCountsAsFaded`.
