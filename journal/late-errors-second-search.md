# Late errors of term budgets: a second search

**Problem.** The late error of Hubbard quenches is a wave whose phase moves with the budget. The [first search](late-errors.md) changed
constants. This one tried other terminations of dropped branches, priorities from the reference, and other estimates from the same runs.
**Nothing gained beyond the noise, so no estimate changed.** It did show that the last steps have a
[bias that all budgets share](budget-bars-recalibration.md#late-errors-share-a-bias).

**Method.** Cells are 1,000 times the RMS error of Z against state vectors in steps 1-40 / 41-60 / 61-80, as geometric means over 24
observables of Neel, doped and striped states on 3x4, 3x5, 2x7 and 4x4, at U = 2 to 8. Their budgets are spread from half to twice that of
the column. Differences below about 15% are noise. No held-out problem was run.

## The termination

With f the dropped share of a term's squared angles and s their 2-norm, the rate is 1.25 f s. For a Gaussian memory, the next order in the
frequency multiplies the couplings of a term with f = 1 by 1.57. So a row was multiplied by 1 + g f, in the products and in the
correction.

| Change, each alone | 2e4 | 6e4 |
|---|---|---|
| None | 1.35 / 14.8 / 32.9 | 0.45 / 6.8 / 19.7 |
| g = 0.57; 0.3; -0.2 | 1.36 / 14.7 / 33.7; 1.09 / 14.7 / 34.7; 1.68 / 14.3 / 30.1 | |
| g = 0.57 with the factor 1.6 (2e4) or 1.7 (6e4) | 1.17 / 13.7 / 34.1 | 0.61 / 8.9 / 20.8 |
| g = 0.57 for sources; for the others, whose rate is times 1.3 | 1.25 / 13.3 / 33.5; 1.10 / 14.3 / 34.1 | |
| A graded rate: the factor 0.7 + 0.8 f (2e4) or 0.8 + 0.7 f (6e4) | 1.43 / 13.6 / 31.7 | 0.53 / 7.0 / 20.3 |
| The factor 1.8 - 0.8 f | 1.30 / 16.2 / 35.4 | |
| The rate times the length over 6; divided by it | 1.35 / 14.5 / 32.8; 1.44 / 14.8 / 31.9 | |

**Wrong guess: that the wave is a reflection at the boundary of the selection.** None of these moves it. At 6.4e5 terms the losses of
four problems, 12x12 among them, keep one sign over about 20 steps and oscillate with the lag. So they are a coherent sum over many
strings, and the wave is probably the reference's error on that sum.

## The selection

For backflow, a present term's priority was multiplied by a power of its RMS value or residual in the reference at lags from 10 on. New
branches inherit that factor.

| Change, each alone | 2e4 | 6e4 |
|---|---|---|
| The value to the power 0.35; 0.5; 1 | -; 0.79 / 15.2 / 33.5; 0.93 / 16.6 / 36.1 | 0.56 / 7.2 / 15.2; -; - |
| The residual to the power 0.5; 1 | 1.18 / 17.2 / 35.2; - | -; 0.55 / 9.6 / 17.1 |
| Both, to the power 0.7 | | 0.50 / 7.2 / 15.7 |
| A site penalty of 80; 20 | 1.27 / 13.3 / 30.5; 1.40 / 14.6 / 33.8 | 0.49 / 9.0 / 22.4; - |
| All terms are sources; 60% | 1.38 / 13.2 / 31.2; - | -; 0.45 / 7.6 / 17.5 |
| Windows of half the length | 1.37 / 14.3 / 32.8 | |
| Growth factor 1.2; retention bonus 50 | | 0.75 / 9.3 / 19.1; 0.44 / 6.5 / 20.5 |

The gain of backflow in steps 61-80 at 6e4 did not hold. Four Neel problems at 4e5 terms went from 0.24 / 7.3 / 13.1 to 0.21 / 13.1 / 19.7 with the value to
the power 0.7. On 12x12 at 7e4 to 2.1e5 terms, the RMS distances from the run of 5e8 terms were 20 to 23 without it, 22 to 30 with the value,
17 to 34 with the residual and 13 to 23 with both. It would also make the operator depend on the initial state.

## The reference

| Change, each alone | 2e4 | 6e4 | 1.5e5 | Four Neel problems, 4e5 |
|---|---|---|---|---|
| None | 1.35 / 14.8 / 32.9 | 0.45 / 6.8 / 19.7 | 0.30 / 4.1 / 13.5 | 0.24 / 7.3 / 13.1 |
| Absorption factor 0.7, or 0.6 in the last column | 1.32 / 14.1 / 29.0 | 0.46 / 7.4 / 17.6 | | 0.32 / 3.2 / 18.6 |
| The factor 0.2 | | | | 0.44 / 6.1 / 28.0 |
| The factor 3 x, for the lag x over the horizon | | | | 0.22 / 6.5 / 10.6 |
| The factor 0.3 + 4 x^2 | 1.29 / 14.1 / 32.4 | 0.47 / 7.4 / 19.1 | 0.32 / 3.7 / 13.7 | 0.23 / 4.4 / 10.1 |
| Each layer is applied, instead of their sum | | 0.45 / 7.8 / 20.4 | | |
| Four times the rows; a third | | 0.49 / 6.7 / 18.6; 0.61 / 8.5 / 24.2 | | |
| No omitted residuals, and no rounding above 32 thresholds | | 0.41 / 6.9 / 19.8 | | |

The shared bias is in the reference. At step 80 of the 3x4 problem it is -66, -45 and -26 for the factors 0.2, 0.6 and 1.25, while steps
41-60 prefer 0.6. A factor that rises with the lag serves both on the four problems on which it was chosen, and gains nothing on the
24. It is worth a test above 1e6 terms on other problems, where that bias is most of the error.

## Other estimates from the same runs

These are ratios to the RMS error of the present estimate, in the third and the last quarter, for 39 Hubbard runs above 5e4 terms and 23
runs of the fermionic families.

| Estimate | Hubbard | Families |
|---|---|---|
| 0.85 of the budget and 0.15 of the next | 1.10, 0.93 | 0.91, 0.98 |
| 0.72, 0.2 and 0.08 of three budgets | 1.06, 0.96 | 1.02, 0.98 |
| A taper from 50% to 300% of the horizon, holding the last lane | 1.12, 1.06 | 0.90, 0.79 |
| Half the mean of the late lanes beyond the horizon | 1.06, 0.95 | 0.94, 0.86 |
| Schwinger's form C R / (C + R - E), for the Laplace transforms of the plain value, the reference's value and the estimate | 1.02, 0.99 | 1.16, 1.09 |
| The correction times 0.9; 1.1 | 1.16, 1.00; 1.51, 1.18 | 1.12, 1.09; 1.25, 1.24 |

The errors fall about like the budget to the power -0.44, so an ensemble of two runs would have to gain 26% to beat one run of twice the
size. Ensembles of several rules, strings centered on the reference and cumulants of 6 modes were not built.
