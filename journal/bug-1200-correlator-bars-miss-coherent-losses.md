# Bug 1200: correlator bars missed coherent losses

- **Found by:** A model tester, before correlators were released.
- **Symptom:** The spin correlator of the Heisenberg model on a 3x4 torus reported its tolerance as met 2.4, 3.5 and 6.75 bars
  from the exact value, at time steps of 0.025, 0.01 and 0.002.
- **Test:** `tests/local/test_correlator_error_bars.py`. Its six cases erred by 1.7 to 15 bars.

## Causes

1. Five successive cutoffs can lose the same paths, so their differences show nothing. The rest of the bar was proportional to S,
   the root of the truncated squared norm. Successive steps lose the same strings, whose amplitudes add linearly, so S falls with
   the root of the time step at an equal error. The calibration in [correlators.md](correlators.md) had no small time step.
2. The bar grew with the root of a value's variation since its first repetition, which is 0 in that repetition. The errors also
   rise with the variation far faster than it assumed, and then saturate.
3. The truncated norm is a difference of retained norms. At cutoffs below about 1e-9, rounding hides a step's loss.

## Fix

1. The bar is proportional to T, in which the growth steps' truncated 2-norms add linearly. By the triangle inequality, T bounds the
   2-norm of the operator's error, whatever the time step.
2. The variation's factor is steep and saturates. The first repetition takes the limit.
3. A step whose loss is below the rounding error counts with a bound: the cutoff times its `truncated_l1`, up to that error. Without
   this, the last test errs by 1.06 bars.

In a pure state, no 2-norm bounds a value's error, so the factors are still calibrated. **No independent sample checks a correlator's
bar.** That needs the evaluators to read a sampled operator, and an estimate of the variance of the quadratic values.

## Calibration

602 random jobs of 8 to 12 qubits were compared with state vectors or density matrices: Heisenberg, XXZ and Ising models on square,
triangular and cubic lattices and chains, and Hubbard models on 2x2, 2x3 and 1x6. They had time steps of 0.002 to 0.2, and
two-time correlators, OTOCs, and connected and plain correlations. Each ran all cutoffs up to 40,000 terms, and each cutoff was judged
with 1, 2 and 4 coarser ones, which gave 5.4e6 values. Those with S below 3e-7 of the range were left to the third fix.

| Bar | Jobs with a miss | Largest error / bar | Median bar / error |
|---|---|---|---|
| Before | 224 | 9.9 | 27 |
| T for S, with the old factors (215 jobs, T by repetition, any S) | 28 | 4.5 | 50 |
| T (a + b sqrt(variation)), a = 2.5 or 1.75 in pure states | 0 | 0.86 | 127 |
| T min(a, b sqrt(variation)), chosen | 0 | 0.91 | 136 |

The third row left a connected correlation of distant sites on 12x12 with 9 trusted steps of 20, although no error in the scan needed
a constant where a value had not yet varied. The fourth has 16.

Linear programs gave the least factors that cover all errors, for other terms too. None narrowed the median bar by more than a
third: `truncated_l1` over the root of the term count, the differences per unit of T, the largest difference of all probes, the added
terms, and the range of the cutoffs. The guess that better use of the differences would help was wrong, since they are about 0 in the
worst cases. Adding the source's own correction was not tried: it applies only to probes that are diagonal in the state.

## Validation and cost

No constant was fitted to these families: kagome, honeycomb and triangular lattices, random graphs, next-neighbor, XYZ and
ferromagnetic couplings, domain walls, singlets and tilted states, and Hubbard models with attraction, disorder or a neighbor
interaction. The jobs ran with the final bars, and 25 that took over 3 s were left out. A fifth of the lists had one output step.

| Before; after | Jobs | With a miss | Largest error / bar | Median bar / error | The same for a step's largest ones |
|---|---|---|---|---|---|
| Tolerances | 60 | 1; 0 | 1.22; 0.48 | 30; 106 | 22; 59 |
| Lists of cutoffs | 96 | 7; 0 | 2.21; 0.55 | 33; 162 | 18; 44 |
| Lists with a weight limit | 20 | 0; 0 | 0.53; 0.16 | 269; 634 | 19; 47 |

Two earlier forms of the fix ran 219 and 128 other jobs of these families. The old bars missed in 20 and 9, and neither form missed.

Lists take the same time. Of the 60 tolerances, 38 were met within 50,000 terms instead of 47, and those 38 took 5.7 s instead of
2.2 s. The two correlator families of `measure_independent` have 426 trusted steps instead of 520, and no error above 0.15 bars.

These are single runs on the 12x12 Hubbard lattice, with U = 4, 20 steps of 0.05, a tolerance of 0.01 and 2e5 terms:

| Before; after | Trusted steps | Seconds |
|---|---|---|
| Green's function, Neel state | 9; 7 | 2.7; 2.5 |
| Spin correlator, infinite temperature | 17; 14 | 1.3; 1.8 |
| Connected correlation of sites [6, 6] and [0, 0], Neel state | 20; 16 | 0.5; 2.1 |
