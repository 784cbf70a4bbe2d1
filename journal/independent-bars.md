# Error bars on independent problems

The estimators of 0.7.0 were calibrated on problems that their authors chose, so those figures can be optimistic. After
the estimators were frozen, a model that had read only the user's part of the manual and the names of the calibration
families wrote 23 new ones of 12 to 20 qubits: `benchmarks/accuracy/independent_families.py`. Their exact values come
from a separate NumPy solver. No constant of a bar has been fitted to them. One speed fix came from them (see Time).

## Method

```sh
OMP_NUM_THREADS=1 python3 -m benchmarks.accuracy.measure_independent DIRECTORY --baseline PAULIMESH_0_6_0 --group-by series
```

Commit 65059b3 against 0.6.0. Each family ran at seven pairs of tolerance and `max_terms`: 0.03 and 1e3, 0.1 and 5e3,
0.01 and 1e4, 0.001 and 3e4, 0.03 and 5e4, 0.01 and 1e5, 0.003 and 3e5. That is 161 jobs, and all succeeded.

- A job counts toward the series that its first point reports. Budgets need 5,000 terms, so the twelve small-angle
  families count as cutoffs at 1e3.
- Errors below 1e-11, or 1e-8 for derivatives, are left out of the ratios. A derivative is trusted if its bar is within
  the tolerance. The values of gradient jobs are not compared.
- Times are processor seconds of one run with one thread, on a 32-core Xeon at 2.8 GHz whose load average was 50 to 200.
  The two binaries mostly ran minutes apart, so a ratio below about 1.3 means nothing.
- The steps of one curve, and the runs of one family, are correlated: the shares are no probabilities.

The solver's gate order was checked against the first steps of each family. That found one mistake of the reference: the
Green's function lacked the phase of U N / 2.

## Results

| | Target | Budgets | Cutoffs | Derivatives | Correlators |
|---|---|---|---|---|---|
| Jobs | | 72 | 54 | 21 | 14 |
| All steps: values | | 8,820 | 3,254 | 588 | 475 |
| Errors above their bar | under 1% | 8 (0.09%) | 0 | 0 | 0 |
| Worst error over bar | under 3 | 2.15 | 0.97 | 0.09 | 0.57 |
| Median bar over error | 8; derivatives 30 | 10.2 | 12.4 | 621 | 17.7 |
| Trusted steps: values | | 2,217 | 273 | 87 | 464 |
| Errors above their bar | under 1% | 6 (0.27%) | 0 | 0 | 0 |
| Worst error over bar | under 3 | 2.15 | 0.97 | 0.03 | 0.57 |
| Median bar over error | 8; derivatives 30 | 13.5 | 49.8 | 104 | 17.7 |
| Trusted steps, and those of 0.6.0 | 1.6 times | 2,217 and 1,133: 1.96 | 288 and 240: 1.20 | 87 and 27 | not in 0.6.0 |
| Jobs with fewer than 0.6.0 | 0 | 0 | 2 | 0 | |
| Seconds, and those of 0.6.0 | | 1,079 and 713 | 497 and 495 | 180 and 196 | |

The bars cover the errors as required. Every median is above its target, for derivatives by 20 times.

| Family on budgets, six jobs each | Above bar | Worst error over bar | Median bar over error | Trusted steps | 0.6.0 | Seconds | 0.6.0 |
|---|---|---|---|---|---|---|---|
| `chiral_ladder` | 0 | 0.38 | 11.1 | 85 | 52 | 50 | 38 |
| `fermi_sea_quench` | 2 | 1.21 | 8.2 | 90 | 50 | 94 | 63 |
| `flux_ladder` | 0 | 1.00 | 7.4 | 285 | 157 | 97 | 94 |
| `frustrated_ising` | 0 | 0.53 | 14.3 | 274 | 135 | 63 | 32 |
| `ionic_hubbard` | 0 | 0.31 | 9.9 | 184 | 145 | 124 | 85 |
| `kagome_magnet` | 0 | 0.42 | 7.1 | 96 | 67 | 89 | 85 |
| `kitaev_honeycomb` | 0 | 0.67 | 13.5 | 288 | 178 | 99 | 84 |
| `kondo_lattice` | 6 | 2.15 | 5.8 | 315 | 74 | 85 | 54 |
| `quasiperiodic_chain` | 0 | 0.38 | 18.4 | 166 | 66 | 112 | 50 |
| `sawtooth_hubbard` | 0 | 0.55 | 10.1 | 247 | 111 | 44 | 22 |
| `schwinger_model` | 0 | 0.64 | 8.1 | 132 | 72 | 154 | 42 |
| `shastry_sutherland` | 0 | 0.97 | 7.0 | 55 | 26 | 67 | 64 |

Two families gain less than 1.6 times: `ionic_hubbard`, with U = 10, gains 1.27, and `kagome_magnet` 1.43.

## Errors above their bar

| Family | Tolerance, `max_terms` | State | Steps | Error | Error over bar | Trusted |
|---|---|---|---|---|---|---|
| `kondo_lattice` | 0.1, 5e3 | 0 | 3 | 2.0e-5 | 2.15 | yes |
| `kondo_lattice` | 0.01, 1e4 | 1 | 16 | 4.2e-4 | 1.19 | yes |
| `kondo_lattice` | 0.001, 3e4 | 1 | 16 to 19 | 4.2e-4 to 1.0e-3 | 1.01 to 1.20 | yes |
| `fermi_sea_quench` | 0.003, 3e5 | 0 | 17, 18 | 0.0082, 0.0106 | 1.13, 1.21 | no |

In the third row the last budget ends after step 12, since state 0 misses the tolerance from step 11 on. State 1 is
trusted up to step 19 with the values of a smaller budget.

## Cutoffs, derivatives and correlators

- Of the 48 additional trusted steps of cutoffs, 36 are in the small-angle families at 1e3 terms, and 12 in
  `time_crystal`. The noisy families and `fsim_ladder` have exactly the counts of 0.6.0, and `anisotropy_ramp` has none in
  either.
- `driven_ising_chain` has one trusted output fewer than 0.6.0 at tolerance 0.01, with 1e4 and with 1e5 terms, and the same
  total over its seven jobs. At 1e4 the same cutoff gives step 25 a bar of 0.0144 instead of 0.0051.
- The median bar over error of derivatives is 90 for `pulse_control`, 1,400 for `coupling_fit` and 14,000 for
  `schwinger_ansatz`. The last two have no trusted derivative in any job.
- Correlators are `null` in 2,005 of 2,520 steps, as documented: they end at or just after their trusted steps. Their
  figures therefore say almost nothing about later steps. No other value or bar is `null`.

## Time

Commit 6ee1d0d took 266 s for `schwinger_model` at 1e5 terms, against 11.5 s for 0.6.0. Four fifths of a budget's time went
into the fermionic reference and its moments, since the model couples all pairs of sites. Commit 65059b3 bounds that cost, and
takes 43 s for the same 25 trusted steps. The family remains the slowest beside 0.6.0: 75 s against 15 s at 3e5 terms.
