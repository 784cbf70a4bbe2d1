# A sampled check of the error bars of cutoffs

## Problem

The bar of a cutoff models what was truncated, and nothing checked that model. About 60 earlier bugs each got a rule
for their family. On 0.7.0 before this change, the testers' scripts gave:

| Case | Error / bar before | After |
|---|---|---|
| Tilted spins, 3x3 triangular, tolerance 0.01 ([1080](bug-1080-tilted-spins.md)) | 1.81, tolerance reported as met | covered |
| Tilted spins, 3x5 torus; 3x4 triangular | 1.68; 0.95 | 0.76; 0.95 |
| Z0 + 0.05 mean(Zi Zj), tolerance 0.01 ([1081](bug-1081-small-observable-terms.md)) | 6.58, met | covered |
| Z0 + mean(Zi) | 9.67 | 0.87 |
| Ferromagnet with 4,950 weak terms, tolerance 0.02 | 2.82, met | 0.07 |
| Pinned ferromagnet's energy, tolerance 3 | 0.01 (3.6 in 0.6.0) | covered |
| Central spin along a tilted axis ([1082](bug-1082-source-rotated-within-step.md)) | 6.05 | 0.72 |
| Damped GHZ parity ([1083](bug-1083-damped-ghz-parity.md)) | 3.27; 2.50, met | 0.98; 0.35 |
| Order over several repetitions ([1084](bug-1084-order-over-repetitions.md)) | 1.08, met; 2.42 | 0.58; 0.92 |
| Two-axis twisting on 7 spins (413) | 2.07 | 2.07, until the fix of [bug 1086](bug-1086-ring-current.md) |
| Cancelling tangents (59), without a bar | 216 cutoffs | unchanged: open |

A ratio near 1 is expected where the sample sets the bar, which is then the measured error plus the margin.

## Design

`src/accuracy/sampling` propagates the observable a second time. A coefficient below a threshold is rounded at random
to 0 or to the threshold, so the operator's mean is exact. Each round has the least threshold that keeps the sample's
size. The sample shares only the compiled program and the evaluation of strings with the engine.

The first plan was to continue a sample of the engine's truncated branches. It was not built. Those branches would
have to be recorded in three kinds of rounds, since their reconstruction after the step is the cause of bugs 1082 and
1083. The sample would also have to be gathered from all workers and saved. A sample of the whole operator is a function of
the program: each worker computes it alone, the levels of a tolerance share it, and a restore recomputes it. Its noise
follows the 1-norm of the operator instead of that of the truncated branches, which is worse for a nearly converged run.

| Option | Result |
|---|---|
| Eight replicas, with their spread as the standard error | At 65,536 terms in all, the tilted cases had standard errors of 0.009, 0.025 and 0.010. One replica of that size erred by 0.001, 0.004 and 0.005, since more of its strings merge. Eight values also need a wide t interval |
| One replica, with the sum of all roundings' variances | Rigorous, and within 1 to 4 times the next row for coherent sums, but 15 to 30 times for tilted spins |
| One replica, in which each term carries its variance (chosen) | It neglects covariances. On 168 jobs of the calibration families and the cases above, at three sizes, 4 standard errors plus 4 thresholds covered all 7,409 noisy values; the worst reached 0.90. The margin has 4.5 |
| A threshold that grows by 1.2 or 1.4 for each mode of a string | No gain: 0.0073, 0.0064 and 0.0071 on the torus, and up to 4 times worse for coherent sums |
| A state vector for small registers | Not built: it would hide the model's faults from every calibration, and leave them in large jobs |

The sizes are 2^13, 2^15, 2^17 and 2^19 terms. The last three need a run of 2^10, 2^13 and 2^17 terms, or an
inconclusive difference at the previous size. The torus needs that rule: its run has 24,360 terms, and 2^17 gave a
difference of 0.025 at a margin of 0.036. A size falls with the work, and a series ends after about 2 s.

Two existing tests found faults in the first version. An observable of 200,000 small terms selected the largest size,
and took 87 s instead of 10; the observable's size no longer counts, and the work has a limit. The retained sample made a
worker of 52 MiB refuse a job; it is now a cache.

Pilots omit the sample, so a forecast lacks its time and memory.

## What it cannot see

The noise grows exponentially once strings that should cancel no longer meet.

- **Two-axis twisting on 7 spins.** The sample of 2^13 terms ends after 5 repetitions, and the bar fails at the ninth
  (0.53 against 0.26, far from any tolerance). At 2^17 terms the standard error there is 0.007, in 0.6 s, but the run has
  1,349 terms. A larger size whenever it holds all 4^n strings would cover this case, but not its kind.
- **Small terms in a ferromagnet.** Exchange gates scramble a sample of them within a few steps. Bug 1081 therefore also
  changes the model.
- **Late repetitions of large lattices,** derivatives, correlators and term budgets have no check. A sampled tangent could
  check a derivative. It would not fix bug 59, whose job has one cutoff: that needs other bits of the operator.

## Cost

Times are processor seconds of one run on a machine with a load average of 100 to 240, so a ratio below about 1.3 means nothing.

| Jobs | Figure | Before | After |
|---|---|---|---|
| 168 tolerance jobs of the calibration families, with fresh seeds (before the last changes of the sizes) | trusted steps; misses | 3,911; 0 | 3,911; 0 |
| | median bar / error | 85.2 | 85.5 |
| The 140 of them below 3 s | trusted steps; median over the jobs of bar / error | 2,222; 125 | 2,222; 125 |
| | time in all; median | 59; 0.12 | 70; 0.17 |
| 600 random lists of tilted spins on 9 to 14 sites, drawn after the constants were fixed | misses of 1,389; worst | 1; 1.20 | 1; 1.20 |
| | median bar / error | 57.0 | 57.5 |
| | time in all; median | 71; 0.05 | 118; 0.12 |
| 12x12 quench, 80 steps, cutoffs from 1e-5 | trusted steps; time | 9; 4.7 | 9; 4.9 |
| The same with the tolerance 0.01 and 640,000 terms, with the sample off and on | trusted steps; time | 47; 32.7 | 47; 33.1 |

Both 12x12 jobs have the same bits in their estimates and bars. The one miss of the tilted spins is an untrusted third step, 0.11 against a bar of
0.091, which the check did not detect. So that search shows that the check raises no false alarm, but not that it finds anything.

## Next

- A sample that is much more precise than the modelled bar could narrow it, which would end the tolerance job of bug 1080 at once.
- The sampled values do not depend on the truncation, so they could also check the early bars of term budgets.
- A sample runs on one thread of every worker. Its partition by hash would allow larger sizes for large jobs.
