# Bug 910: a revival exceeds the bars of all term budgets

Found by a model tester, in the [audit of 0.7.0](audit-release.md).

**Symptom.** In `dimerized_ring_0` of `release_families`, step 58 erred by 0.11 with a bar of 0.041. With 6.4e5 terms and a tolerance of 0.03, a trusted
step erred by 0.067.

**Cause.** The bond's value rises again from 0.19 to 0.29 after step 40, probably as the excitations meet around the ring of 16 modes. That is over two
horizons at step 60. The lost strings carry this revival, and the reference has no such values for them: all losses add up to 0.02, against an error of 0.07.
So no part of the bar that uses the losses can cover it. The error does follow the lost share s of the squared norm: it is 0.116, 0.080 and 0.071 at s = 0.65, 0.55 and 0.45.

**Fix.** Truncation damps a value like the operator's 2-norm, by the share 1 - sqrt(1 - s), and the correction undoes that only while the reference is valid.
So the bar has that share of the value, times the faded share of the losses. It replaces the part for ordered states where it is larger, and has no constant.

| Largest error / bar | 1e4 terms | 4e4 | 1.6e5 | 6.4e5 |
|---|---|---|---|---|
| Before | 1.98 | 2.73 | 1.19 | 2.29 |
| With the lag of [bug 1060](bug-1060-late-losses-exceed-bar.md) | 1.35 | 1.71 | 0.96 | 1.41 |
| And s / 2 of the value | 0.86 | 1.02 | 0.68 | 0.77 |
| And 1 - sqrt(1 - s) instead | below 0.85 | 0.91 | 0.68 | 0.71 |

An extrapolation of the levels to s = 0 would cover it too, but diverges for Hubbard quenches, whose s is near 1 at all budgets. The form was chosen with this
problem in view, so it is no longer an independent one. A revival of a value that has been near 0 would still be missed.

**Test.** `test_bars_cover_a_revival_that_the_reference_lacks`.

**Cost.** Hubbard quenches trust 2 to 4% fewer steps.
