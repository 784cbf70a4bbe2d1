# Bug 1086: the current of a ring with distant bonds is 1.2 bars off

- **Found by** a model tester who searched new families after the [sampled check](sampled-check.md).
- **Symptom.** On an XXZ ring of 16 spins with bonds at distances 1 and 4, three cutoffs from 5e-4 give 0.6153 ± 0.0056 for 0.6086. That is
  within the job's tolerance of 0.01. The sample cannot help: with 2^19 terms its margin is 0.047 at the fourth repetition.
- **Cause.** All cutoffs share the reference's error, which the bar took as 0.4 times the finest correction C. That is a signed sum, here at most 0.002, while the
  plain values of the cutoffs differ by 0.02. The rest of [bug 413](bug-413-two-axis-twisting.md) and the misses of the Richardson model have the same cause.
- **Fix.** The reference's error is at least 0.4 V and R P. V is the lost 2-norm of the strings that have a value, and so the size of a correction whose addends have random signs. P is the largest difference of the plain values, and so another measure of the values that truncation removes. R is the share of the
  operator's 2-norm that the steps have lost, added linearly, and at most 1. That product is of second order in the truncation, so it leaves tight tolerances alone. Results of
  arithmetic versions below 10 keep their bars.
- **Tests.** `test_current_of_a_ring_with_distant_bonds` and `test_two_axis_twisting_on_seven_spins` in `tests/local/test_sampled_check.py`.

## Options

The form was chosen on 399 random lists of cutoffs against state vectors: rings with distant bonds, all-to-all twisting, the Richardson model and random graphs. Seven of them missed their bar.
The last column counts the repetitions after the first whose bars are within 0.01, 0.03 and 0.1 of the 1-norm. S and T are as in `error_estimate.cc`.

| The reference's error | Jobs with a miss | Bug 1086; bug 413, in bars | Trusted repetitions |
|---|---|---|---|
| 0.4 C, as before | 7 | 1.20; 2.07 | 415; 795; 1,350 |
| 0.4 max(C, the root of `effective_l1` times the cutoff) | 6 | covered; 2.06 | 371; 749; 1,326 |
| 0.4 max(C, V) | 5 | covered; 1.80 | 380; 753; 1,310 |
| 0.4 max(C, P) | 0 | covered; 1.27 | 345; 661; 1,147 |
| 0.4 C + 0.5 S T | 0, with 0.99 bars | covered; 0.98 | 346; 665; 1,192 |
| 0.4 (C + R P) | 0, with 0.97 bars | covered; 1.14 | 406; 750; 1,259 |
| max(0.4 C, R P) | 0, with 0.83 bars | both within 0.83 | 407; 746; 1,212 |
| **max(0.4 C, 0.4 V, R P)** | 0, with under 0.8 bars | both within 0.71 | 376; 728; 1,196 |

My first guess was chance cancellation alone, which the second and third rows cover. But most misses also lost 2 to 16% of the squared norm, and their errors follow R. The factor of R P is 1, and no
other was tried.

I first froze the form without V. Of 400 further jobs, it missed 2 instead of 5, by 1.74 and 1.06 bars. In the worse one, the current of a domain wall, the plain values agree too, so P is small. V covers both, with 0.93
and 0.62 bars. That job is `test_current_at_a_domain_wall_of_a_ring_with_distant_bonds`.

## Cost, on jobs that were drawn after the final form

Cells have 0.8.0 and then the present bars, which include the fix of [bug 1522](bug-1522-cutoff-bar-in-graph-state.md). Times are processor seconds of one run on a loaded machine.

| Jobs | With a miss | Largest error / bar | Median bar / error | Trusted repetitions | Seconds |
|---|---|---|---|---|---|
| 320 lists of the four families above | 2, 0 | 1.20, 0.89 | 49, 58 | 390, 342 to 0.01; 1,267, 1,131 to 0.1 | 123, 125 |
| 21 tolerance jobs of `independent_families` that report a cutoff | 0 now | 0.88 now | 6.1 now | 183, 171 | 41, 43 |
| 11 that report a budget | 0 now | 0.51 now | 17 now | 231, 230 | 36, 32 |

Coarse bars of Hubbard quenches widen most. With cutoffs from 1e-4 on 6x6, R P alone multiplies those of the twelfth step by 1 to 3.3, where they were already above 0.03.
