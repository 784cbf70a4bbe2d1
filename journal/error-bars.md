# Error bars and tolerances

## Problem

Three cutoffs of the 12x12 quench gave +0.035, +0.005 and -0.024 at time 2, and each job succeeded. The convergence table
reported agreement for a lattice mean that was 0.022 instead of 0.248, and for a weight limit that gave 0.109 instead of
0.025: in both, all cutoffs had kept the same terms.

## Where the refinement runs

| Option | Verdict |
|---|---|
| The coordinator adds runs as earlier ones finish | Needs new states in recovery, scheduling and the stored records, and a second implementation for `run` |
| A wrapper type around `Propagation` | Every worker file would name the new type |
| Inside `Propagation`, which replaces its implementation for each cutoff | Chosen. Checkpoints, resizing and refusals work unchanged, since steps are counted consecutively and the refiner's state is part of the saved state |

The next cutoff is loaded at the start of the following step, not at the end of the last one. Otherwise a refusal during
the load would name a step that the replay cannot stop before.

A point reports one cutoff. A patchwork of the finest cutoff for each repetition would show more untrusted steps, but its
`values` and `steps` would belong to no operator.

## The formula

Data: the tuning problems of `benchmarks/accuracy/problems.py` at all cutoffs 2^-k up to 5e5 or 1e6 terms, and three
state-vector references of 20 to 32 qubits (4x4 Hubbard, XXZ, brickwork). D, S and C are those of docs/accuracy.md.

| Bar | Error above the bar | Worst error / bar | Median bar / error |
|---|---|---|---|
| plain: twice the Richardson extrapolation in the truncated 2-norm, at least 0.02 S | 6.2% | 55 | 6.5 |
| plain: 2.5 S, with small weights on D | 0.5% | 1.2 | 9.8 |
| corrected: 0.75 D + 0.3 C + 0.05 S | 0.1% | 1.0 | 10.0 |
| corrected: 1.25 D + 0.02 C + 0.05 S | 0.3% | 1.8 | 10.5 |
| corrected: 0.75 D + 0.1 C + 0.05 S (chosen) | 0.8% | 1.4 | 8.1 |
| corrected: 0.75 D + 0.02 S | 4.2% | 4.1 | 5.8 |

- The first guess, differences alone, fails at small angles. Terms that reach the value appear at even orders of the time
  step, so the value can stay equal over a factor of 64 in the cutoff while its error stays at 1.4e-4 (Ising, step 2).
- S alone predicts the plain error well: the ratio had a median of 0.26 and never exceeded 2.94.
- Weighting down the cutoffs that truncated much more (to exploit fast convergence) gained under 10% in the median and
  raised the misses of widely spaced lists from 1% to 3-6%.
- With one compared cutoff at 4e, the misses were 4.5%. The factor sqrt(16 / r) and 0.3 C brought them to 0.9%.
- Jobs with a tolerance see finer cutoffs than this data, where the bars are more cautious: the third and fourth rows gave
  medians of 17 and 20 in `benchmarks.accuracy.calibrate` on the tuning problems, with no miss. That decided for the fifth.
- At large angles the errors of a sum's terms do not add coherently, and S overstates the error 50x or more. The 2-norm in
  place of the 1-norm would help there, but a lattice mean has the coherent error of one site. Not solved.

The held-out problems were written after the form of the bar was fixed, and were first run after its constants were.

## Normalization

A mean over N sites divides its coefficients by N, so an absolute cutoff acted N times more coarsely. Propagating the sum and
dividing afterwards would change the units of every norm and of exported operators. Scaling the cutoff changes neither.

## Rounding

- A corrected value was 1.1e-8 off with a bar of 5e-14: the reference state's tables have single precision, and that error
  is equal at all cutoffs. Corrected values have a floor of 1e-6, so plain values win below it.
- The truncated squared norm is a difference of sums near 1, so a truncated coefficient of 1e-8 can leave it at 0, and S with
  it (reasoned, not observed). S has a floor at that resolution. The rigorous bound still vanishes if nothing is truncated.

## The held-out problems

The aims were misses under 1%, none by 3x, and a median bar within 15 times the error. The first run of the held-out problems
gave no miss in 676 values, a worst ratio of 0.87 and a median of 19. After later changes to the engine and its corrections,
with the same constants, they gave 7 misses in 694 (1.0%), a worst ratio of 1.18 and medians of 17 and 18. Over all 24 problems
the misses are 0.4%. Smaller constants would meet the aim for the median and miss the one for coverage, so they stay.

## Truncation that adds coherently

Jobs reported a met tolerance with 0.598 ± 0.003 for 0.554 (all-to-all Ising), 0.0010 ± 0.0003 for 0.0250 (a weak field) and
0.001 ± 0.003 for a derivative of 0.312. Truncated parts add with one sign over steps and over terms, and all compared cutoffs
can lie on one plateau. A prototype added T, K and B of docs/accuracy.md and lowered the misses from 3.7% to 0.1%.

Its constants were chosen again on 730 ladders of cutoffs 2^-k: 15 seeded families and the 24 fixed problems, each level
with five sets of coarser cutoffs. That gives 580,000 values and 37,000 gradient components.

| Values | Error above the bar | Worst error / bar |
|---|---|---|
| the prototype (first 522 ladders) | 0.59% | 5.9 |
| + rounding that grows with the lags, and an unconfirmed correction counts as error | 0.04% | 3.8 |
| + 30 T / K for corrected values | 0.02% | 1.9 |
| all constants from a random search | 0.01% | 1.6, but the fixed problems' bars were 1.6x wider; rejected |
| search with the constants of large operators fixed | 0.05% | 1.8 |
| rounded, with up to 16 T on a plateau and B^2 | 0.01% | 1.9 |
| the same with B^3 | 0.02% | 2.0 |

- Most of the prototype's misses on these ladders were rounding: single-precision errors add over the lags, to 1.6e-5.
- The search wanted no term in 1 / sqrt(K) for plain values, since corrections covered every plateau in the data. A job may
  have no correction, so the term stays.
- B^2 cost the example at tolerance 1e-2 one more cutoff (4.6e5 terms for 1.7e5). B^2.5 does not.

| Gradient components | Error above the bar | Worst error / bar | Median bar / error, fixed problems |
|---|---|---|---|
| the prototype | 0.75% | 38 | 15 |
| + the relative derivative 1 / angle | 0.36% | 33 | 115 |
| + truncated tangents grow with sqrt(terms) | 0.03% | 3.8 | 115 |
| without the relative derivative, weights lowered | 0.20% | 4.8 | 20 |
| with half of it (chosen, then 0.5 of the value's bar for 0.25) | 0.03% | 1.6 | |

The worst gradients had a saturated operator whose values were exact, while each of its 1,000 terms lost tangents.

### Fresh families found two blind spots

Ten families were written after that. Nine passed, QAOA with 1.2% misses. `central_spin` missed 12%, by up to 8.3x: the
Gaussian reference gave 0 for every odd Majorana string. No comparison of plain values shows such errors, since the orders that
a finer cutoff adds can have the value 0. An auxiliary mode makes every product state Gaussian, and the family then had no miss.

Of four more families, `crosstalk` missed by 20x. Its Clifford gates left the correction one lag, or 16, of 30. Continuing the
last lanes up to the horizon brought that to 1.4x.

The fixed held-out problems still missed 1.1-1.5%. On a domain wall and under damping, the correction had a bias that was
equal at all cutoffs, and 10 to 80 times the true error. A real correction is about 0.15 of the plain values' difference, so
what exceeds a third of it now counts as error. The three families that changed anything moved to the tuning families, and the
final figures are from seeds that nothing was tuned on.

Still unseen: many weak terms of one sign in a job that has no correction at any cutoff, while other terms make K large.

## An optimizer with a tolerance

L-BFGS-B stopped at -37.332 with a gradient norm of 0.8, for a minimum of -37.522 and a tolerance of 0.03. Neighbouring calls
chose different cutoffs, the value jumped by 0.008, and the line search shrank its step until nothing changed.

| Option | Result |
|---|---|
| Integrate the gradients to a smooth value | not built: a call's value would depend on earlier calls |
| Lower the tolerance until the gradient's bar is 2% of its norm, down to 1/128 | no stall; 5.5e5 terms at -37.505 |
| 5%, down to 1/32 (chosen) | 2e5 to 3e5 terms there; reaches -37.522 in 220 processor seconds |

## The error that no correction sees

Testers got errors of up to 160 bars from one spin in a bath (bugs 66 to 70). Every cutoff dropped the same terms, and the
correction missed them: it was absent, beyond its horizon, or a product state where the true state had long-range order.

| Option | Verdict |
|---|---|
| More constants on T, K or `truncated_l1` | Not built. They are totals, so any unrelated part of the operator hides a bath |
| `truncated_l1` as the bar | Not built. It is far too loose for lattices |
| List the truncated branches of a sample, weighted by their value in the initial state less the reference's | Chosen. The 24 problems kept 660 of 670 trusted steps |
| + weight 1 at a qubit with over 18 neighbors | Chosen. It covers order that the rotations create. Stars of 16 spins still missed by 3.2 |
| + hubs by the neighbors' degree, terms that touch a hub, and terms that a sweep removes | Chosen |
| + the derivatives of the branches at a hub | 38 of 192 gradients of stars had missed their bars, by up to 16. Then 10 did |
| + at least 256 sampled terms | None of the 192 misses. One large term had left the small ones unsampled |
| A margin of 2 | No miss, but 20 problems kept only 90% of their trusted steps |
| A margin of 1.5 | Chosen |

The earlier estimator missed 42% of the values of the coherent families, by up to 910 times (seeds 0 to 15). Their worst
remaining misses are below 2 bars. Two kinds stay outside U: order that rotations create away from hubs, and a
branch of value 0 whose own later branches have a value.

The tolerance jobs of the calibration, before and after all these changes, on a loaded machine:

| Group | Trusted steps | Tolerances met | Geometric mean of the stored terms | Processor seconds |
|---|---|---|---|---|
| 21 problems | 566 → 532 | 22 of 63 → 14 of 63 | 141725 → 221794 | 64 → 107 |
| the two noisy problems and the attractive mean | 104 → 184 | 2 of 9 → 6 of 9 | 320981 → 233531 | 107 → 383 |
| 29 earlier families | 21855 → 22376 | 496 of 580 → 510 of 580 | 246 → 293 | 279 → 508 |

The second row gains from bug 74 and from the fix for conserved terms. Processor times of three alternating runs:

| Job | Before | After |
|---|---|---|
| `examples/hubbard.json` | 6.8e5 terms, 1.8-2.0 s | 1.4e6 terms, 3.4-4.2 s |
| the tutorial | 1.1e4 terms, 0.11-0.16 s | the same terms, 0.18-0.23 s |
| that example with three cutoffs | 1.17-1.34 s | 1.18-1.35 s |
| a ring of 140 qubits with large angles, three cutoffs, 2e8 terms | 41-42 s | 62-69 s |

The ring's corrections end early, but the sample needs the term table after every step, which keeps rounds from streaming.
