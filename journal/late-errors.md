# Late errors of term budgets, and the cost of their correction

**Problem.** Errors in steps 61-80 of Hubbard quenches lean toward 0 and do not fall steadily with the
[budget](term-budget.md). The [reference](cumulant-reference.md) and its evaluation took half of a run.

**Method.** Cells are 1,000 times the RMS error of Z against state vectors in steps 1-40 / 41-60 / 61-80, as geometric means
over 12 runs: Neel states on 4x4 (U = 3, 4 and 5.5; three sites), 3x5 (U = 4 and 6; two sites) and 3x4 (U = 4 and 8), and
stripes at U = 6. Each has another budget of 4e4 to 3e5, since one lucky budget is lucky for many problems. Differences
below 20% are noise. "x2" doubles all budgets. Times are processor seconds on a machine with a load of 40 to 180.

## Where the late error comes from

Each loss was recorded by step, lag, kind and string length, so that other weights could be tried without a new run.

- **Not the horizon, at U = 4.** Losses begin at step 25 to 30, so lags above 50 contribute almost nothing at step 80. With a
  horizon of 80, twelve tapers gave 7.8 to 9.2 in steps 41-60 and 15.4 to 22.6 after that; the present one was the best. Larger
  budgets lose later still. At U = 6 and 8 the horizon does cause the lean toward 0: a horizon of 80 moves the mean signed late
  error of all runs from -25 to +9, and leaves the RMS error as it was.
- **Not an instability.** The reference alone follows Z within about 0.04 up to step 65 at U = 3 to 5.5. It diverges only without
  absorption, from step 40 at U = 5.5 and step 30 at U = 8.
- **Not the count of quartets** on these lattices: four times as many gave 0.49 / 5.8 / 16.3 against 0.60 / 6.8 / 16.2.
- What remains is 15 to 25% of the contributions at lags 10 to 40, which are 0.05 to 0.1. A larger budget shrinks those slowly,
  and moves them to longer strings, which lack more cumulants. Five problems at 1e6 terms still erred by 10 to 24 in steps 61-80.
- On 12x12 the error is a wave with a period of about 35 steps, whose phase moves with the budget. Sz at step 80 was -0.014,
  -0.005, 0.011 and 0.022 at 1e5, 3e5, 1e6 and 4e6 terms, and 0.007 from the reference alone. So two budgets can agree by accident.

## What was tried

| Change, each alone | x1 |
|---|---|
| None | 0.60 / 6.8 / 16.2 |
| The operator's absorption times 2; 0.64 | 0.81 / 10.5 / 40; 0.83 / 9.2 / 28 |
| That of dropped hops halved; of dropped interactions | 0.76 / 8.7 / 26; 0.73 / 8.0 / 20 |
| The reference's absorption factor 0.5; 2.2 instead of 1.25 | 0.60 / 5.3 / 20; 0.76 / 11.7 / 21 |
| The evaluated quartets times 0.7; 1.3 | 1.03 / 12.0 / 23; 0.82 / 13.5 / 29 |
| Horizon 80 | 0.73 / 8.4 / 17.5 |
| A penalty of 70 bins for each mode instead of 32 | 0.73 / 10.4 / 27 |
| 16 for each mode, and 32 for each site with an odd number | 0.61 / 6.0 / 18.0 |
| **48 for each occupied site** | 0.41 / 5.8 / 17.6 |

| With an absorption of the reference that rises over 12 steps | x2 | x3.3 |
|---|---|---|
| 32 for each mode | 0.27 / 7.3 / 22.1 | 0.22 / 5.7 / 20.2 |
| 12 for each mode | 0.32 / 8.3 / 19.7 | |
| 24 for each site | 0.29 / 7.1 / 16.4 | |
| **48 for each site** | 0.20 / 5.1 / 15.7 | 0.18 / 3.5 / 13.9 |

The site penalty was kept. It prefers strings with several modes on one site, whose higher cumulants are the largest. Those
strings are longer, so a run takes about 15% more time. A site is a quartic generator that shares no mode with another, so
extended and spinless models keep the penalty for each mode. On 12x12 at 2e5 and 6e5 terms it was no closer to a run of 4e6
terms in steps 61-80 (19 and 12 in Sz, against 21 and 12), but that run has not converged either.

The ten `held_out` problems were run once, afterwards, with the omitted residuals below. **They gain much less**, and nothing in the
last quarter. The U = 2 problem lost up to a factor of 5, from a small error.

| Terms | Before | Seconds | After | Seconds |
|---|---|---|---|---|
| 2.5e4 | 1.90 / 14.8 / 21.7 | 1.7 | 1.23 / 12.6 / 21.8 | 1.9 |
| 1e5 | 0.73 / 9.7 / 18.1 | 8.9 | 0.77 / 8.4 / 18.1 | 9.8 |

The rising absorption was not kept. It gave 0.22 / 5.7 / 20.2 against 0.26 / 6.4 / 19.0 at x3.3, and made the reference of a
Fermi sea miss its test by a factor of 3. A fixed factor of 0.85 also trades steps 61-80 for 41-60.

**Wrong guess: fitted weights for the lags.** Nine weights gave 0.55 / 3.5 / 9.6 on the 12 runs. On the runs at other budgets they
gave 0.88 / 8.4 / 25.8 against 0.56 / 8.5 / 24.8. A regression on about 60 parts of the loss, validated on problems that were left out,
gained at most 20%.

**Wrong guess: the missing feedback of 6-mode cumulants.** The reference damps its quartets because of them, but the value of a
dropped branch lacks them, so the correction undoes a part of that damping. The missing term is the rate of the dropped
interactions times the quartets' part of the string's value. Theory gives it the factor -1, and a fit to 24 runs -0.44, which
changed 0.87 / 10.1 / 27.9 to 1.01 / 10.7 / 29.3.

U = 8 and the spin models were not improved. Cumulants of 6 modes on neighboring sites remain the next thing to try.

## The cost of the evaluation

On 12x12 at 4e6 terms, the evaluator took 37% of the processor time, the corrector's own pass 6% and the evolution about 6%. The
evaluator waits for its tables: over a third of the time in its key computation is on prefetches.

New strings that were evaluated at 1.5e6 terms, in thousands:

| Window | 4 modes | 6 | 8 | 10 |
|---|---|---|---|---|
| 1 | 66 | 520 | 634 | 135 |
| 2 | 47 | 443 | 424 | 40 |
| 3 | 27 | 124 | 141 | 20 |
| 4 to 10 together | 315 | 733 | 160 | 3 |

Two more modes triple the cost, so the first three windows have over 80% of it. Their coefficients are 1 to 100 units.

With u the norm over the root of the budget's strings, the next table has the largest change of the estimate in steps 1-8, 9-16,
17-24 and 25-80. The true errors of the 4x4 run are 2e-7, 2e-6, 5e-5 and more.

| Rule | 12x12, 1e6 terms | Seconds | 4x4, 2e5 terms |
|---|---|---|---|
| None | | 96 | |
| No contribution below 1e-3 u | 9e-6, 2e-5, 3e-5, 4e-5 | 86 | 2e-5, 6e-5, 7e-5, 9e-5 |
| No residual below 1e-3 u | 2e-8, 5e-7, 3e-6, 4e-6 | 87 | 7e-8, 5e-7, 1e-6, 7e-6 |

The residual is the sum of the branches less the value's derivative by the lag. **It is omitted below 2e-3 u**, unless the
term exceeds 256 thresholds. The norm in u is the constant 2^29 units, since the present one depends on when a window is evaluated,
and so on `repeat`.

With the site penalty's longer strings, both changes together took 12x12 at 1e6 terms from 87 to 81 s, in one run each. At 3e6 terms
the evaluator still has about a third of the time, so twice the speed was not reached. Its lookups were not changed.

**Wrong guess:** that the terms above 256 thresholds, which are evaluated without rounding in each window, cost much. On 12x12 at 6e5
terms, 1,024, 4,096 and no limit took 46 to 48 s, as 256 did, and moved step 40 by 5e-4 to 7e-4. A limit of 64 took 54 s. The
rounding at 256 is about 2e-4 at step 40, and 64 gave 0.37 / 5.7 / 17.8 against 0.41 / 5.7 / 17.8, so the limit stays.

Sampling the residuals of all windows by a hash, with a probability proportional to the coefficient, was not kept. At 42% of their
cost it added noise of 7e-4 and 1.2e-3 to Sz in steps 41-60 and 61-80 on 12x12, and as much as the error of steps 41-60 on 4x4.

## The size of the reference

Each worker computes all rows, which was over half of the excess time of 8 workers at 8e6 terms. Above 1e6 terms the rows now grow
with the fourth root of the budget instead of the square root: 4.2e5 at 8e6 terms, 1.7e6 at 2e9, and at most 2e6 instead of 4e6.
On 12x12 the reference's own Sz with 2.5e5 and 1e6 rows agrees within about 0.002 up to step 80. The effect on the estimates was
measured only at [2e5 terms](cumulant-reference.md#the-size-of-the-reference).
