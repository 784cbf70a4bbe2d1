# Recalibration of the error bars of term budgets

**Problem.** The [first bars](budget-error-bars.md) missed by 2.4 times on a compass model, were a median 10 times the error on
Hubbard models, and had not been compared with exact values above 4e6 terms.
[docs/accuracy.md](../docs/accuracy.md#error-bars-of-term-budgets) has the rule. Errors are relative to the observable's 1-norm, so
those of Z are twice those of Sz. D4 and D16 are the largest differences so far from the next two budgets.

## Data

A temporary patch dumped the lanes of each loss, the lane weights and the reference's own value of the observable. That gave 548 runs
with two coarser budgets, and 25,043 values. The top budget differs between problems, so that no lucky budget repeats.

| Set | Problems | Top budgets |
|---|---|---|
| Families | seeds 100 to 111 of the tuning families and of `compass_model`, and its seeds 310 to 313 | 3e4 to 1.2e5 |
| Spins | `spin_tuning` | 8e4 to 3e5 |
| Hubbard | 24 observables of Neel, doped and striped states on 3x4, 3x5, 2x7 and 4x4, at U = 2 to 8 | 1.25e5 to 5e5 |
| Large | four Neel problems of those | 1.5e6 to 1.024e7 |
| Cutoff families | seeds 100 to 111, and up to 189 of `distant_defect` | 5e3 to 4e4 |

## Late errors share a bias

These are 1,000 times the errors of Z at step 80 at U = 4, signed so that a negative one is opposite to the initial value.

| Lattice | Budgets | Errors | Largest error / earlier bar | Losses times the squared relative lag |
|---|---|---|---|---|
| 4x4 | 3.2e5, 1.28e6, 5.12e6 | -25, -30, -24 | 0.32, 0.60, 0.78 | 52, 31, 23 |
| 3x4 | 1.6e5, 6.4e5, 2.56e6, 1.024e7 | -41, -35, -38, -22 | 0.30, 0.59, 0.94, 1.30 | -, 56, 26, 20 |
| 3x5 | 1.25e5, 5e5, 2e6 | -26, -22, -46 | 0.28, 0.44, 0.73 | -, 58, 37 |

Up to step 70, the errors of the last budgets stay below 2, 14 and 10. **So the error of the last ten steps hardly falls over a factor of 16
to 64, and no difference between budgets shows it.** The part of the earlier bar that should cover it, the losses beyond 70% of the
horizon, fell to 6 to 17. The losses at somewhat shorter lags do follow it. The fit therefore had a second condition: where three budgets
of a Hubbard problem, the last above 2e5, err with one sign beyond 1.2 horizons, the parts without differences must cover the least of
the three errors. They do, at 0.93 at most.

The ratios 0.94 and 1.30 are errors of 7.5e-6 at step 14, which do not fall with the budget either. They are probably from the omitted
residuals of tiny terms. Losses up to 1e-5 now count in full.

## Signals

The fit is that of the first calibration, with a penalty of 80 to 120. Its loss is about the mean logarithm of the bar, so 0.1 is 10%.

| Change | Gain |
|---|---|
| New factors for the earlier parts | 0.27, with a compass model at 3 times its bar |
| The [lane weights of spin references](bug-870-faded-spin-reference.md) | a further 0.21; the factor of the ordered part falls from 0.9 to 0.3 |
| A share of the correction for spins alone | the first part that a greedy search adds after the losses and the differences, for 0.16 |
| The share of a loss that counts as faded: the relative lag to the power 1, 2 or 3 | 3 beats 1 by 0.06, and 2 by 0.005, or by 0.05 on left-out families |
| The part of D4 that exceeds the losses | 0.05. It covers GHZ strings, for which the reference has no value |
| [The lost norm without losses](bug-871-signal-in-lost-strings.md) | the largest ratio falls from 39 to 2.5 |

These were not kept:

- The reference's own error for the observable, convolved with the losses, gained 0.02 to 0.03. It needs a further series in each result.
- The value times the fourth power of the lost norm gained 0.02 over its squared product with the lost norm. It misses the bias of 3x5,
  whose value is near 0.
- Differences scaled by the ratio of the thresholds or of the losses, decaying maxima, and geometric means of differences and losses
  each gained at most 0.04 beside the other parts.
- The fit set the threshold's factor to 0.3 before it saw the further seeds of the cutoff families. There the largest ratio is 18
  without that part, so it stays at 16.

The factors are those of the fit, rounded. Those of the differences and of the short lags were raised by a tenth or more. With each part removed:

| Without | Errors above the bar | Largest error / bar |
|---|---|---|
| Nothing | 0.16% | 2.5 |
| D4; D16; the excess of D4 | 0.54%; 0.49%; 0.20% | 2.5; 6.2; 3.0 |
| The correction's share: the excess for spins; that of all | 0.22%; 0.20% | 3.7; 2.5 |
| The losses: all; times the squared rotation; faded | 0.20%; 0.46%; 1.86% | 2.5; 2.5; 3.9 |
| The order; the lost norm; the threshold | 0.27%; 0.36%; 0.22% | 2.5; 39; 18 |

## Results

Each cell has the earlier bar and then the new one. The sets below the rule were run once, after the factors were frozen. The earlier
factors had seen the `held_out` problems and families, but not these seeds.

| Set | Errors above the bar | Largest error / bar | Median bar / error | Bars below 0.01 |
|---|---|---|---|---|
| Families | 0.55%, 0.26% | 2.47, 1.20 | 7.0, 6.6 | 48%, 47% |
| Spins | 0.53%, 0% | 1.10, 0.64 | 8.3, 8.0 | 34%, 34% |
| Hubbard | 0%, 0% | 0.61, 0.93 | 10.7, 7.0 | 44%, 49% |
| Large, up to 5.12e6 | 0%, 0% | 0.94, 0.81 | 9.6, 6.5 | 50%, 54% |
| Large, 1.024e7 | 2.5%, 0% | 1.30, 0.59 | 3.6, 3.0 | 63%, 66% |
| Cutoff families, seeds 103 to 111 | 0.44%, 0.14% | 31, 1.88 | 8.0, 8.1 | 92%, 92% |
| `distant_defect`, seeds 112 to 189 | 4.3%, 1.25% | 39, 2.50 | 6.9, 11 | 83%, 77% |
| **After freezing** | | | | |
| `held_out`, up to 1.6e5 | 0.08%, 0.38% | 1.02, 1.14 | 10.0, 6.8 | 36%, 40% |
| `spin_held_out` | 0%, 0% | 0.99, 0.73 | 6.3, 7.1 | 36%, 34% |
| Held-out families at seeds 320 to 325, and tuning families at 320 to 322 | 0.04%, 0.04% | 1.17, 1.01 | 7.5, 6.5 | 44%, 42% |
| The 12 [independent families](independent-bars.md) with budgets, at five settings up to 1e5 terms | 0.08%, 0.18% | 2.15, 1.21 | 9.9, 10.2 | |

The independent jobs trust 1,928 steps instead of 1,890, but 18 of the 60 trust fewer. Their median misses the target of 8. One job of
`chiral_ladder` now reports its cutoffs, whose bar one trusted value exceeds by 1.46 times.

## Operand rounding

From 2^22 terms on, operands are rounded, and no exact value had checked that. Forced on the 24 Hubbard problems at budgets around 2e4
and 1.5e5, it moves the estimates by under 2% of their errors, and by at most 1.4e-6 at step 5 and 8e-4 at step 80. The mean RMS errors change by
at most 0.1e-3. The 4x4 problem at 5.12e6 terms and the 3x4 problem at 1.024e7 round by default. They err by at most 7e-5 in steps 1-30 and 3e-4 at step 40, and
stay within 0.68 and 0.59 of the new bars.

## Derivatives and kicked circuits: not changed

The parts of a derivative's bar were dumped for about 5,700 derivatives of 7 families and the 7 variational problems.

- The medians are 50 to 900 times the error. The differences between cutoffs alone, which the bar needs in any case, are already 7 to 36 times.
- The largest part is usually the unsigned sum of the tangents' truncated branches, at 13 to 900 times. But without the parts for
  what no cutoff shows, six of the seven families miss by over 1e5 times.
- No common factor is left: the worst ratios over all levels are 1.00 for `lattice_response` and 1.35 for `qaoa`.

So the target of 30 needs a signed estimate of the unseen error, and no new constants.

The kicked Ising circuit of 127 qubits errs by 0.005 with 2e6 terms, and its bar is the observable's range. A smaller bar would have to rest on the
agreement of cutoffs alone, which [missed by 459 times](weighted-estimates.md#the-bar-of-a-value) on circuits near Clifford gates.
