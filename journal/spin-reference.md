# The reference state for spins

**Problem.** A term budget's absorbed values are no better than a cutoff's. The correction needs the value of any string in
the evolved initial state. The prototype used cumulants of 1 and 2 qubits. It gained much for Ising models, made XXZ 3.5
times worse, and took about 100 times the time of a cutoff.

**Method of measurement.** Cells are 1,000 times the RMS error against state vectors in the first / second half of the
steps, as geometric means. Unless stated, there are 11 problems and the budgets 2,500, 1e4 and 4e4: the two-dimensional
ones of `spin_tuning` in `benchmarks/accuracy/long_problems.py`, and seven quenches on 4x4 (Heisenberg and XY from Neel, XXZ
from + and from a domain wall, XYZ, and two Ising). Single cells are noisy by a factor of 2, since errors change their sign.

## Damping or fading

| Variant | All | XXZ 4x5, Neel | Heisenberg 4x4 |
|---|---|---|---|
| No correction | 32 / 117 | 107 / 236 | 115 / 210 |
| Means only | 27 / 131 | 182 / 328 | 157 / 290 |
| The prototype: pairs damped at the golden-rule rate | 15.2 / 105 | 170 / 385 | 45 / 302 |
| That rate times the neighbor's variance, and ramped up from 0 | 14.0 / 108 | 118 / 393 | 41 / 304 |
| The same, with pairs times 0.8 | 13.1 / 84 | 133 / 317 | 53 / 227 |
| No damping; the horizon ends at a correlation of 0.6 | 14.2 / 90 | 132 / 250 | 54 / 172 |
| at 1.05 | 12.0 / 89 | 116 / 273 | 46 / 188 |
| at 1.5 | 11.8 / 89 | 151 / 283 | 14 / 106 |
| at 2.5 | 14.6 / 133 | 105 / 630 | 50 / 340 |
| **Values fade as 1 - (growth of the correlation / 1.05)^2; horizon 5** | **10.9 / 84** | 104 / 265 | 49 / 187 |

The correlation is the largest sum of the squares of one factor's pair cumulants. Fading alone, at 5e3 to 6e4 terms, took
9.2 / 75 to 8.3 / 72; a linear fade to 1.5 gave 8.1 / 70. At 8e4 and 2e5 terms, hard limits of 1.5, 1.25, 1.05 and 0.8 gave
5.5 / 47, 5.0 / 45, 4.1 / 45 and 3.3 / 48, against 13.6 / 74 without a correction. XXZ from Neel was then 1.3 to 1.8 times
worse than its values in the first half, although it stayed within 0.01 for one to three more steps.

A wrong guess was that XXZ fails because the means are wrong. With damping they are within 0.03 of the exact ones up to step
16. The moments of 5 and 6 factors fail, even from exact cumulants. These are their relative errors on 4x4, for stored
strings of weight 6:

| Model, lag | Means | Pairs | Triples |
|---|---|---|---|
| Critical Ising, 10 | 0.41 | 0.09 | 0.02 |
| Critical Ising, 24 | 0.99 | 0.62 | 0.43 |
| XXZ, 4 | 1.00 | 0.78 | 0.38 |
| XXZ, 9 | 1.00 | 0.77 | 0.66 |

Triples are the next step. They were not built.

## Other constants

- **Horizon.** 3.5, 5 and 7 rotation units gave 11.8 / 89, 12.1 / 83 and 12.1 / 78. The lanes get too sparse for short jobs,
  so it is 5. Shortening it for observables of high weight changed nothing.
- **Lanes.** On seeds 0 to 4 of the families of `calibrate.py`, at 100 and 1,000 terms, the estimates' error over the values'
  was 0.52 with even lags, 0.43 with the power 1.5 and 0.44 with the power 2. The lattices did not change.
- **Period rotation.** That ratio was 0.18 up to 0.1, about 0.6 up to 0.45, 2.3 up to 0.6 (once 146) and 0.84 above. The
  correction samples each period once, so there is no reference above 0.45.
- **Weight.** Products of means above weight 8 in place of 12 changed the errors by under 1% up to 6e4 terms, and above 6 by
  up to 2.4 times. The limit is 10.
- **Range of pairs.** All pairs gave 11.1 / 89. Limits of 700, 450 and 250 on the pairs times the gates of a factor gave
  10.9 / 88, 10.5 / 84 and 12.5 / 84. A fixed limit of 25,000 took 2 s on 12x12 Ising, so it grows with the qubits and the budget.
  [A limit on the counted work](bug-602-spin-reference-work.md) then selects among those pairs.
- **Basis.** Heisenberg rings and lattices of three columns get the Majorana basis with long gates, and so no reference. In
  the Pauli basis their values were worse, and their estimates no better than before: 11.0 / 63 against 10.5 / 63 on four
  problems. The compiler was left unchanged.

## Time

A string of weight w has about 8w branches. Each is a combination of the moments of subsets that lack at most three factors,
so one table of those serves all. On 4x6 Ising with 1.6e5 terms the evaluator takes 26% of the processor time.

## Problems that no constant has seen

| Set | Values | Estimates |
|---|---|---|
| `spin_held_out`, 1e4, 4e4 and 1.6e5 terms | 10.9 / 60 | 3.3 / 37 |
| The same: leading steps within 0.01 | 19.0 | 23.7 |

One cell of its twelve is worse: the second half of `ising_paramagnet_4x5`, with 77 against 61. The set was run twice before,
without a change in response.

On seeds 5 to 9 of the families, 88 runs had a correction and an error above 1e-5. The ratio was 0.17. It was below 2/3 in
64 runs and above 1.5 in 7. The largest was 12, from 2e-6 to 2e-5, and the most harmful 3.4, from 0.06 to 0.22, for a single
repetition of an ansatz.
