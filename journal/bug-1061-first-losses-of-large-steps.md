# Bug 1061: the first losses of a large step exceed the bar of a term budget (open)

Found by a model developer, while checking the fix of [bug 1060](bug-1060-late-losses-exceed-bar.md).

**Symptom.** Two of 128 runs of `release_families` miss their bar at one step. `extended_hubbard_4` at 1e4 terms errs by 8.2e-5 at step 3, which is 1.26 bars, and
`hofstadter_lattice_3` at 4e4 terms by 7e-5 at step 2, which is 1.17 bars. Only a tolerance between the bar and the error reports a wrong trusted step.

**Cause (read from the losses, not confirmed by a change).** Both steps have a rotation of 0.19. A loss grows 10 to 30 times from one period to the next, and in the first
problem its value changes sign between the lags 0 and 1. The correction is a midpoint rule, whose error the bar takes as 4 times the squared rotation. That assumes a smooth loss.

**Tried, by arithmetic on the first problem.** Its total losses after the first three steps are 1.7e-7, 6.4e-6 and 6.4e-5, so the error exceeds the whole loss. A loss that
grows exponentially has its centroid up to 0.17 periods from the midpoint. With the frequency that the bar's midpoint factor implies, that adds 1.8e-5, and leaves 0.99
bars. Half the second difference of the losses leaves 0.9, but would also widen the bars of every step after a selection. Neither was built: the first has no margin, and the
second needs a calibration.

**Left to try.** Record a loss's magnitude at its actual lag, instead of the mean over all lags, and base the rule's error on that.

**Test.** `test_bars_cover_the_first_losses_of_a_large_step` is expected to fail.
