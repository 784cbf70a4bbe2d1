# Bug 1060: the bars of large term budgets shrink faster than their errors

Found by a model developer, in the [check of the frozen estimator](frozen-budget-check.md).

**Symptom.** In 5 of 21 random Hubbard quenches at 6.4e5 terms, errors exceeded their bar, by up to 2 times, in steps that a tolerance of 0.001 to
0.01 trusts. The median of each run's largest ratio doubled from 4e4 to 6.4e5 terms.

## Cause

The error of an estimate is the reference's error on the lost strings. The bar took it as the size of a loss, times the cube of the lag over the horizon.
A larger budget lowers both factors, and neither lowers the error as much.

1. **It loses later, and so at shorter lags, but longer strings.** Their values need the cumulants of 6 and more modes sooner. The error over the summed
   losses follows the step T over the horizon H, and not the lags: its envelope is about 0.13 at T = 0.9 H, 0.35 at 1.25 H and 0.7 at 1.6 H.
2. **Its losses cancel more.** The spin correlation of 2x7 at U = 4 errs by 0.8, 0.7 and 1.1 thousandths at step 36 with 4e4, 1.6e5 and 6.4e5 terms, while the
   losses are 11.7, 6.5 and 2.6. Without the values of strings of 14 modes, the last error moves by 0.6, so the longest strings carry a quarter of the loss.

These did not remove that error of 1.12:

| Change | Error |
|---|---|
| No absorption in the reference | 1.19 |
| Four times its rows | 1.12 |
| The operator's absorption factor 0.8 | 1.07 |
| A thousandth of the limit below which residuals are omitted | 1.11 |

So the bias is in the reference's closure, as [two searches](late-errors-second-search.md) had found. I did not try cumulants of 6 modes, or values for strings
of over 14 modes, which count as 0. Both need new kernels.

## Fix

The bias is in the bar now. No estimate and no constant changed.

- A lag counts as at least T / 2, the mean of the lag and the time of the loss (`CorrectionSeries::compute_faded_share`).
- Losses count with their size in the next coarser level, up to the ratio of the budgets (`compute_cancellation_factor`).

The form was chosen on 21 quenches of 9 to 14 sites. Cells are for their runs at 6.4e5 terms, and the last column is the 12x12 quench at 1e7 terms.

| Bar | Runs with a miss | Largest error / bar | Median bar / error | Steps trusted to 0.01 | On 12x12 |
|---|---|---|---|---|---|
| Before | 5 | 2.01 | 3.5 | 1,402 | 58 |
| The lag T / 2 | 1 | 1.59 | 5.8 | 1,275 | |
| With the part for [bug 910](bug-910-revival-exceeds-bar.md) | 1 | 1.53 | 7.2 | 1,226 | 48 |
| That part and the coarser losses, with the plain lag | 1 | 1.36 | 5.2 | 1,326 | 56 |
| The same with the geometric mean of the lag and the time of the loss | 1 | 1.18 | 7.3 | 1,250 | 51 |
| **The same with T / 2** | 0 | 0.91 | 10.0 | 1,175 | 48 |

On the first 12 quenches, the lag squared times T, and the lag times the squared time of the loss, also covered less than T / 2. A weight by each string's length would be closer
to the cause, and could give 12x12 some steps back if its strings are shorter. It needs further sums in the corrector and a new calibration.

## After the form was frozen

These 21 quenches were drawn afterwards, on 3x5, 5x3, 2x7, 6x2, 5x2, 4x3 and 1x14, at U = -4, 2.5, 3.5, 5 and 7. Cells have the earlier bar and the new one. The bars
were computed from the levels' records by a script, which reproduces the program's ratios for the frozen estimator's tests.

| Terms | Runs | With a miss | Largest error / bar | Median bar / error | Steps trusted to 0.01 |
|---|---|---|---|---|---|
| 1e4 and 4e4 | 42 | 1, 0 | 1.16, 0.56 | 5.9, 10.6 | 1,871, 1,646 |
| 1.6e5 | 21 | 1, 0 | 1.07, 0.54 | 6.7, 16.1 | 1,181, 1,010 |
| 6.4e5 | 21 | 4, 0 | 2.61, 0.89 | 4.5, 11.3 | 1,290, 1,102 |
| 1.28e6 and 2.56e6 | 14 | 3, **2** | 2.24, **1.23** | 4.0, 9.7 | 953, 805 |

**Two misses remained**, both of quartic observables at U = -4 with 1.28e6 terms, near step 35: the double occupancy of site 13 of 2x7 errs by 1.4e-4, which is 1.23 bars,
and the spin correlation of sites 4 and 5 of 1x14 by 1.05 bars. Quartic observables start with longer strings, which T / 2 does not count, so their ratios may grow further with the budget. No quadratic one missed.
The [weight by length](#the-weight-by-length) addresses that.

The quenches of the frozen check stay within 0.49 bars, and within 0.36 from 2.56e6 terms on.

**Tests.** `tests/local/test_budget_error_bars.py` has three chains that erred by 2.3, 1.4 and 1.4 bars, and the 3x6 quench.

**Cost.** Jobs trust about 15% fewer steps at a given limit, and the median bar is over twice as wide. A level takes the same time.

## The weight by length

The largest error / bar of a run follows the mean number of modes in its stored terms, on lattices of any shape. Cells have both, for quartic observables at U = -4 or -6.

| Lattice | 2e4 terms | 8e4 | 3.2e5 | 1.28e6 |
|---|---|---|---|---|
| 2x7 | 7.1; 0.08 | 7.9; 0.15 | 8.7; 0.28 | 9.5; 0.64 |
| 3x4 | 7.7; 0.16 | 8.6; 0.33 | 9.3; 0.83 | 10.1; 1.10 |
| 1x14 | 7.9; 0.11 | 8.8; 0.42 | 9.6; 0.51 | 10.5; 0.84 |

The 12x12 quench has 5.8 and 6.5 modes at 4e4 and 1.6e5 terms. The reference lacks the cumulants of 6 modes, and a string of L modes has about L^6 sets of 6. So above 8 modes, the lag
of a fermionic loss counts (L / 8)^2 times, which multiplies its faded share by (L / 8)^6. The 8 is where the ratios above begin to rise.

| Factor of the lag, on 13 quenches | Largest error / bar at 3.2e5; 1.28e6 terms | Median bar / error | Steps trusted to 0.01 |
|---|---|---|---|
| 1 | 0.83; 1.10 | 6.8; 2.9 | 597; 211 |
| L / 8 | 0.67; 0.86 | 7.1; 3.2 | 594; 210 |
| **(L / 8)^2** | 0.52; 0.61 | 8.3; 3.9 | 591; 208 |
| (L / 9)^3 | 0.74; 0.77 | 7.5; 3.5 | 594; 209 |

Five of them had reached 1.28e6 terms, and the largest ratio there is that of 3x4. Separate sums of the losses for each length failed. A term's addend is the difference of its branches and of its kept
part, and those telescope between lengths: the sums were up to 100 times the whole loss, and hardly changed with the budget.

Six quenches of 9 to 12 sites were drawn after that form was frozen, and run with 1.28e6 terms. Their largest error / bar fell from 1.05 to 0.80, that of a spin correlation on 2x5. All 288 steps stay
trusted to 0.01, and 279 instead of 286 to 0.001. The 3x4 quench at 5.12e6 terms is within 0.19 bars. The 12x12 quench still trusts 48 steps to 0.01 at 1e7 terms. Spin references have no such weight.

**Tests.** `CorrectionSeriesTest.LossFadesWithTheSixthPowerOfAStringLengthAbove8`, and the slow `tests/faults/physics/long_strings_exceed_budget_bar.py`, whose error fell from 1.16 to 0.72 bars.
