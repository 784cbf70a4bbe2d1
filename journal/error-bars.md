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
