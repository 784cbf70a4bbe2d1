# Bug 413: two-axis twisting on 19 spins is up to 2.9 bars off

**Found by.** A model tester.

**How it showed.** With XY + YX on all pairs, 99 of 579 values missed their bars, such as 0.8998 ± 0.0065 for 0.8856.

**Cause.** A spin with 18 neighbors was no hub. Making it one still left 2.19 bars: the bound at a hub assumed correlations
of second order in the angle, as between the spins of a bath. A bond between two hubs correlates them to first order.

**Fix.** In the Pauli basis, a qubit with over 8 neighbors is a hub. Where a hub has over 6 hubs as neighbors, the angle
of its bonds counts as a correlation that the reference lacks.

Random all-to-all jobs on 10 to 16 spins then had no miss in 598 values. On 8 and 9 spins, one of 862 was 1.03 bars off.

**Late repetitions.** On 7 spins, which have no hub, the ninth value was still 2.07 bars off, after the [sample](sampled-check.md) had ended. That is the cause of
[bug 1086](bug-1086-ring-current.md), and its fix covers it.

**Test.** `tests/faults/physics/two_axis_twisting_exceeds_bar.py`.

**Cost.** Spin models with over 8 neighbors get wider bars. These are single runs, before and after the fixes of bugs 410
to 413. The bars at the last step of `examples/hubbard.json` and of the tutorial's job are unchanged.

| Jobs | Trusted steps | Processor seconds |
|---|---|---|
| the script, with `max_terms` 30,000 | 16, 10 | 6, 11 |
| `dipolar` family | 347, 316 | 26, 54 |
| `dense_quench` family | 74, 67 | 133, 193 |
| `ring_ansatz` family | 16, 14 | 2, 2 |
| triangular Ising 6x6 with 12 neighbors, tolerance 0.01, `max_terms` 1e5 | 8, 2 | 52, 70 |
