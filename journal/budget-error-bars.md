# Error bars of term budgets

**Problem.** `accuracy` jobs run budgets that differ fourfold, and need a bar for the last. The prototype's bar, 2 D4 + D16, cannot
see an error that all budgets share, and late errors are of that kind. The targets were under 1% of the errors above their bar,
none by 3 times, and a median bar of 8 times the error. [docs/accuracy.md](../docs/accuracy.md#error-bars-of-term-budgets) has
the rule, and [docs/performance.md](../docs/performance.md#error-bars) its figures.

Dk is the largest difference so far from the budget that is k times smaller. Errors and bars are relative to the observable's 1-norm.

## Data and method

A temporary patch dumped the 16 lane sums of each half period. The budgets were 250 times the powers of 4, up to 2.56e5 for most
problems, 1e6 for ten, 4e6 for the two Neel problems at U = 4, and 1.6e7 for 12x12. That gave about 490 runs with two coarser
budgets, of 162 problems with a correction.

| Set | Problems |
|---|---|
| Tuning | `tuning` and `spin_tuning` of `long_problems.py`; 3 to 14 seeds of the tuning families of `budget_families.py`, and 13 members with four times the steps |
| Cutoff families | six seeds of each family of `calibrate.py` that accepts a budget, up to 16,000 terms. Most hide coherent errors |
| Held out | `held_out` and `spin_held_out`, and four seeds of the held-out families |

About 100 candidate signals entered a greedy search for a sum with positive factors. It minimized the mean logarithm of the bar,
plus 60 to 150 times a smooth hinge on the logarithm of error over bar. The loss is in brackets below; lower is better, and
only the figures of one row are comparable.

## Signals

| Question | Result |
|---|---|
| One signal | D16 (2.65), D4 (2.78), and the losses alone (2.81). A bar needs both kinds |
| Losses by lag | Weights of lag^1 or lag^2 were best on the tuning set. With the cutoff families, a constant plus the faded part was (2.27, against 2.37 with a linear weight and one for short lags). The fit gave the faded part the factor 1.0 to 1.3, as expected of a loss without a correction |
| The size of a loss | The mean magnitude over the lanes equals their RMS (2.265, 2.268), and cannot underflow |
| Differences scaled by the ratio of the lost norms | Worse (2.42 to 2.60 against 2.27). A level that has lost nothing omits the differences instead |
| The lost norm, alone or over a root of the term count | Factor 0. At step 80 of 12x12 it is near 1 for any budget |
| The difference of the two coarser levels instead of D16 | 2.31 against 2.27 |
| Losses times the squared rotation of a step | The largest error over bar fell from 1.77 to 1.15. Those were early steps with rotations of 0.3 to 0.5 |
| The threshold | 2.27 against 2.33. It alone covers a GHZ string for which the reference has no value |

Each part removed from an intermediate rule, as the share of errors above the bar and the largest ratio:

| Without | Tuning | Held out | Cutoff families |
|---|---|---|---|
| Nothing | 0%, 0.97 | 0.16%, 1.10 | 0%, 0.87 |
| D4 | 1.5%, 3.0 | 1.4%, 1.6 | 0.5%, 1.7 |
| D16 | 0.9%, 1.7 | 1.5%, 2.6 | 0.4%, 4.1 |
| The share of the correction | 0.2%, 1.5 | 0.5%, 1.4 | 0.8%, 5.6 |
| The squared rotation | 0.07%, 1.7 | 0.3%, 1.5 | 0%, 0.94 |
| The faded losses | 1.2%, 2.2 | 1.7%, 2.8 | 2.9%, 2.1 |
| The threshold | 0%, 0.97 | 0.3%, 2.2 | 1.8%, 2.5 |
| All shared parts, with 2 D4 + D16 | 0.45%, 1.4 | 0.3%, 4.9 | 1.9%, 4.3 |

With a single coarser budget, 2 D4 and 3 D4 left largest ratios of 3.0 and 2.3, so the factor is 2.5. With budget ratios of 2 and
8, weights of sqrt(2) restored the coverage: 0.05% above the bar instead of 0.5%.

**Without a reference** the differences alone were exceeded by 29% of the errors of the cutoff families, by up to 3,400 times, and by
16% for the tuning set. Such a level gets the rigorous bound, and cutoffs serve those jobs.

## Wrong guesses

The first fit had 0.40% of the held-out errors above their bar, the largest by 1.43, and a median of 6.8. That is the only blind
figure of that set: each change below followed a look at it.

1. **That a share of the correction can replace the share of the losses.** It fitted slightly better, since small budgets dominate
   the data. At large budgets the correction nearly cancels: on 12x12 it stays below 0.008 while the losses add up to about 0.04. The
   run with 4e6 terms then differed from that with 1.6e7 by 1.27 bars. Both shares together give 0.92, for two trusted steps less.
2. **That the faded losses cover the bias toward 0.** On new seeds, 17% of the errors of the compass model exceeded their bar, by up
   to 2.7 times. Its correlation stays at 0.83, the reference loses that order, and all budgets decay. The squared product of the
   value and the lost norm lowers that problem's ratio from 2.4 to 1.4, and raises the median from 7.9 to 8.5. A term that is linear in
   the value covers as much, but costs 12x12 ten trusted steps.
3. **That rounding grows with the rotation.** 5,000 steps of 1e-4 erred by 2.1 bars. It grows with the layers.

## After the constants were frozen

The selection of fermionic strings changed after the data set was collected. The figures of the manual are for the new one, and
for seeds that no constant has seen.

**The compass model still fails**: 6.9% of its errors exceed their bar. The worst, by 2.44, is a mean of X that is 0.020 and is
estimated as 0.079. All those bars are above 0.018. I have not found the cause.

At U = 4 the largest ratio of the Neel problems rises with the budget, from 0.3 at 1.6e5 terms to 0.8 at 2.56e6, since their late
errors hardly fall. No exact problem was run above 4e6 terms, so the bars of larger budgets are an extrapolation.

## The estimate

RMS errors over those of the corrected value of the largest budget, in the four quarters of a run, on the tuning set:

| Estimate | Fermions | Spins |
|---|---|---|
| Plain value | 5.8, 10, 4.9, 2.8 | 2.1, 3.9, 2.4, 2.0 |
| 0.9 of the correction | 1.23, 1.55, 1.09, 1.06 | 0.81, 0.99, 0.99, 0.98 |
| A taper from 40% of the horizon | 0.98, 1.06, 1.14, 1.13 | 1.03, 1.00, 1.13, 1.05 |
| A taper from 50% to 300%, holding the last lane | 1.00, 0.95, 0.99, 0.88 | 0.99, 1.00, 0.97, 0.98 |
| Extrapolation by a quarter of the last difference | 1.44, 1.26, 1.28, 1.22 | 1.49, 1.30, 1.13, 1.07 |
| A quarter of the next budget | 0.92, 0.94, 0.87, 0.89 | 1.27, 1.09, 1.05, 1.01 |
| Three budgets, weighted by their inverse squared losses | 0.91, 0.92, 0.89, 0.91 | 1.00, 0.86, 0.95, 0.98 |

No combination gains over about 10%. So the estimate is the corrected value, which a job with that `truncation` reproduces.

## The 12x12 quench

| Terms | Sz at steps 40, 50, 60, 80 | Their bars | Steps trusted to 0.01, 0.001 |
|---|---|---|---|
| 1.6e5 | 0.0414, 0.0310, 0.0327, -0.0130 | 0.027 at step 50, 0.079 at 80 | 37, 26 |
| 6.4e5 | 0.0427, 0.0320, 0.0256, 0.0063 | 0.011, 0.054 | 48, 30 |
| 2.56e6 | 0.0449, 0.0414, 0.0264, 0.0194 | 0.014, 0.040 | 45, 33 |
| 1e7 | 0.0431, 0.0320, 0.0230, 0.0145 | 0.0107, 0.029 | 48, 34 |

The targets for 1e7 terms were 50 and 36 steps. The run with 2.56e6 terms differs from both neighbors by 0.009 at step 50, which is
two thirds of the last bar. The bar of step 80 falls by about 0.73 for each level, which extrapolates to 0.009 at 2e9 terms.
