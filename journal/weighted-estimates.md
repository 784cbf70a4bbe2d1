# Weighted estimates and sharper bars for cutoffs

## Problem

- `estimates` selected the plain or the corrected value in each step. The main job jumped by 0.135 in one step.
- The Neel density, exactly 1 at every cutoff, had a bar of 0.53: equal values counted as a correction that explains nothing.
- Above U `time_step` = pi/2 every bar was trivial.
- Median bars were 20 to 400 times the error, and 1,000 to 16,000 times for derivatives. The targets were 8 and 30.

## Data

About 1,600 ladders of cutoffs 2^-k with all their `ErrorScales`: 24 seeds of each calibration family, the 24 fixed
problems, 10 long quenches, 47 jobs of the physics regressions, and the new lattice families. Each level was compared with
up to four sets of coarser levels. The largest operators had about 5e5 terms. The fits ran offline, in NumPy. Symbols are those of
docs/accuracy.md.

## The estimate

Geometric mean of the error, relative to the selecting estimator, where there is a correction:

| Estimate | Tuning problems | Held-out problems | Tuning families | Ansatz families | Layered baths |
|---|---|---|---|---|---|
| plain | 3.12 | 3.42 | 2.63 | 1.42 | 2.35 |
| corrected | 0.93 | 0.78 | 0.24 | 1.67 | 0.47 |
| corrected, shrunk near its rounding error (basis of the next rows) | 0.87 | 0.69 | 0.24 | 0.76 | 0.42 |
| shrunk near its position error | 0.82 | 0.67 | 0.24 | 0.68 | 0.36 |
| least-squares weight, with a prior of the weight 1 | 0.80 | 0.62 | 0.24 | 0.78 | 0.51 |
| only the share that P confirms | 0.90 | 0.84 | 0.52 | 0.98 | 1.23 |

The selection had preferred the plain value for small operators, whose corrected bar had the term 40 T/K, although the
corrected value was 4 times closer. The product of rows 3 to 5 was chosen. Its median error is 0.2 of the earlier one in the families and
0.6 to 0.8 in the fixed problems.

Where the bar nearly reaches `truncated_l1`, intersecting the two intervals turned a marginal miss into a larger one.
The interval is now moved into the rigorous one, and keeps its width.

## The bar of a value

Nonnegative factors of about 50 candidate terms minimized the mean logarithm of the bar, plus a penalty on misses.

| Fit | Median bar / error: tuning problems, held-out problems, long quenches | Worst error / bar |
|---|---|---|
| the earlier estimator | 21, 39, 16 | 1.04 |
| all terms, mild penalty | 13, 27, 12 | 11.9 (a rotated cat state: equal values, a small correction) |
| 10 terms, no floors | 17, 32, 14 | 459 (held-out `near_clifford`: equal values, no correction, 21 added terms) |
| 11 terms, weighted toward large operators | 12, 28, 11 | 25 (the same family) |
| floors 0.5 T/sqrt(K) and 0.01 S; 0.3 D + 0.2 C | 14, 30, 12 | 1.7, and 1.27 in the regression of the Neel quench |
| the same with 0.4 D + 0.45 C, and U added in quadrature (chosen, with 0.4 C) | 17, 36, 13 | 1.36; no miss in a regression |

- The free fits drop every floor, and held-out families then miss by orders of magnitude. The floors were set from those
  misses, so the held-out families are no longer unseen; only fresh seeds and later families are.
- The fits set the factor of D to 0 for large K. That would extrapolate from 1e5 terms to 1e10, so it stays at 0.4.
- B is now a ratio whose denominator has 0.01 T, so a value that no truncated term changes has B near 0. The numerator has
  the unconfirmed correction and the unseen error, which keeps B near 1 for the cat states. `distant_defect` was written
  afterwards to attack this, with a value that a symmetry keeps at 0 until a distant signal arrives. It had no miss.
- The correction fades linearly over the last third of its horizon, but U counted a branch in full from the start of that third.
  U now follows the fade.

**The target of 8 is missed.** U, which adds magnitudes without signs, is the largest term for 25 to 45% of the values,
and is the only protection against a hidden bath. The remaining ratio is the spread of errors around any of these terms. In the families
the bars are 0.35 to 0.45 of the earlier ones, but the errors fell more, so their ratio rose. Replicas of signed samples
could replace U; they were not built.

## The bar of a derivative

The unsigned sum of the tangents' truncated branches was 300 to 4,600 times the error in the variational problems.

| Option | Result |
|---|---|
| Scale it by the differences over the change of that sum between cutoffs | Not built: a lattice with the same sum would hide a whole bath |
| Count a tangent only beyond 3 typical multiples of its coefficient | 1.2 to 5 times smaller. 30 multiples gave only 2.6 times in a chain, since the raise of cancelled tangents creates strings without a coefficient |
| + weight by the parameter's probe | at most 4 times, and nothing without a small angle; replaced by the next row |
| + away from hubs, a share of 1/16 over the least angle, at least 1/8 (chosen) | with 1/8 for all parameters, the fitted data had at most 0.24% misses in a family, the worst by 1.6 |

The first option was built later: each sum was scaled by three times the largest ratio of a derivative's change between two cutoffs to the
sum's change, and at most by 1. The median bar of three independent families fell only from 559 to 485 times the error, so other parts
dominate there. Five of the 17 regression scripts with gradients failed, one by 1,000 bars. It was not kept.

The discounted part is covered by the sensitivity times half the plain bar plus 2 C; `masked_response` tests that. The factors of D and of
the tangents' 2-norm fell from 2 and 12 to 1 and 2. With 1 for the latter and half the RMS, `qaoa` missed by 3.2.

A derivative at a large angle whose coefficient cancels exactly, and whose branches then add with one sign without a hub, has
only 1/8 of its unseen error counted. No family has that.

## Split angles

A quarter turn of the interaction gives each hopping generator two more qubits, so it counted as ring exchange (bug 333).
Counting only the factors that do not stabilize the initial state would have exempted correlated hopping too. The compiler
now reports the rotations' length without split quarter turns. At U = 8 and `time_step` 0.2 on 3x4, the bars of three
steps fell from 0.93, 0.84 and 0.81 to 0.011, 0.078 and 0.31. At U = 7.8 they are 0.0010, 0.0037 and 0.17: with a net Clifford
gate the reference still has only lag 0.

With first-order steps, the bars at U = 8 are 1.1, 1.5 and 43 times those at U = 7.8, and the third error is 6 times as large. On 12x12 with
second-order steps and 5e6 terms, a tolerance of 0.03 holds for 2 of 3 steps, against 3 at U = 7.8.

**Wrong guess:** that the third bar is wide because the limit of the evaluations ends the corrections. With 32 times that limit, the bar fell from
0.58 to 0.40, and the error rose from 0.004 to 0.019. The 12x12 job took 43 s instead of 16 and trusted no further step.

## Stored results

The bars of a list of cutoffs are computed whenever its result is read, so `selecting_estimator.cc` remains for arithmetic
versions up to 7. Storing the bars would not help results that exist already.
