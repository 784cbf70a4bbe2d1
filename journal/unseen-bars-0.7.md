# Error bars of 0.7.0 on unseen families

A model tester wrote 20 families of circuits without reading the estimator or its test cases, so some may resemble those
cases. Each job ran before and after the [sampled check](../docs/accuracy.md#sampled-check) was added, and was compared
with an independent state vector or density matrix. Both builds precede the fixes of bugs 1062 and 1200.

## Results

| Jobs | Build | Count | Values | Above the bar | Worst error / bar | Tolerance wrongly met | Median bar / error |
|---|---|---|---|---|---|---|---|
| All | before | 788 | 26,324 | 3 (0.01%) | 1.20 | 0 of 138 | 75.2 |
| All | after | 788 | 26,324 | 3 (0.01%) | 1.20 | 0 of 136 | 76.5 |
| Lists of cutoffs | before | 348 | 11,576 | 2 (0.02%) | 1.20 | 0 of 0 | 90.1 |
| Lists of cutoffs | after | 348 | 11,576 | 2 (0.02%) | 1.20 | 0 of 0 | 92.2 |
| `max_terms` 2,000 | before | 309 | 10,322 | 1 (0.01%) | 1.20 | 0 of 74 | 67.7 |
| `max_terms` 2,000 | after | 309 | 10,322 | 1 (0.01%) | 1.20 | 0 of 74 | 68.4 |
| `max_terms` 8,000 | before | 131 | 4,426 | 0 (0.00%) | 0.74 | 0 of 64 | 63.1 |
| `max_terms` 8,000 | after | 131 | 4,426 | 0 (0.00%) | 0.69 | 0 of 62 | 64.8 |
| Targeted, not in All | before | 132 | 2,112 | 15 (0.71%) | 1.46 | 0 of 5 | 23.1 |
| Targeted, not in All | after | 132 | 2,112 | 15 (0.71%) | 1.46 | 0 of 5 | 23.1 |

"Tolerance wrongly met" counts the jobs with a true error above the tolerance, among those with `stop_reason`
`tolerance`. No error within `trusted_repetitions` exceeded its tolerance either. Ratios omit errors below 1e-9.

The earlier bars already held on these families, so the figures show no regression, but also no gain: the sampled check
removed none of the misses. Two jobs no longer report their tolerance as met. The wall time rose by 17% in total and by
31% for the median job, on an overloaded machine.

- On the XXZ ring with bonds at distances 1 and 4, the bond current of the state with period 3 is 0.6153 ± 0.0056 for
  0.6086 after 5 repetitions, with the cutoffs 2e-3, 1e-3 and 5e-4.
- In the Richardson model on 8 qubits, (X2 X6 + Y2 Y6) / 2 is 0.030 ± 0.071 for 0.116 after 2 repetitions.

The targeted jobs were chosen after the first miss. They vary that ring, always include the state with period 3, and
mostly measure the current, at time steps of 0.05 to 0.15. Of these 132 jobs, 12 have a value above its bar.

## Families

Unless a row says otherwise, a job has 10, 12 or 14 qubits, a time step of 0.05, 0.1, 0.2 or 0.35, and 5, 9 or 15
repetitions. Pairs of figures are before and after.

| Circuit | Jobs | Worst error / bar | Median bar / error |
|---|---|---|---|
| East model on a ring: X(1 - Z) on each bond, and a Z field | 30 | 0.63, 0.49 | 40, 41 |
| PXP ring with a detuning | 29 | 0.35, 0.35 | 45, 45 |
| Heisenberg ring with the scalar chirality of three adjacent spins | 26 | 0.34, 0.34 | 100, 100 |
| 3n random quartic Majorana terms on n = 8 or 10 qubits | 26 | 0.54, 0.54 | 244, 245 |
| Time crystal: X by pi - (0.05 to 0.5), random ZZ by 0.4 to 1.6, next-nearest ZZ, random Z | 33 | 0.30, 0.30 | 65, 66 |
| XXZ and Dzyaloshinskii-Moriya couplings on a random tree | 29 | 0.47, 0.41 | 38, 39 |
| Z2 gauge chain: XZX + YZY, an electric field and a staggered mass | 30 | 0.30, 0.26 | 54, 56 |
| 2 to 5 Ising steps, a Y rotation, and the inverse at 0.9 to 1 times the angles; 1, 3 or 6 repetitions | 29 | 0.46, 0.46 | 83, 83 |
| Richardson model: all-to-all XX + YY and linear Z, on 8 or 10 qubits | 32 | 1.20, 1.20 | 62, 62 |
| XXZ chain of 8 qubits, with opposite amplitude damping of 0.05 to 0.5 at its ends | 29 | 0.22, 0.22 | 269, 269 |
| Kitaev couplings on a ring with chords, in a (1, 1, 1) field | 32 | 0.71, 0.71 | 43, 46 |
| XXZ ring of 16 qubits with bonds at distances 1 and 4; the first state is a helix of matching pitch | 32 | 1.20, 1.20 | 24, 24 |
| Dipole-conserving hopping on four sites, and ZZ, on 10 or 12 qubits | 17 | 0.42, 0.42 | 72, 72 |
| QAOA with an XY ring mixer on 8 or 10 qubits, with both derivatives; 3 or 6 repetitions | 32 | 0.22, 0.22 | 97, 99 |
| XXZ on the Petersen graph | 68 | 0.69, 0.69 | 25, 27 |
| ZX on a complete bipartite graph of 8 or 10 qubits, and a Y field | 60 | 0.38, 0.31 | 73, 74 |
| XXZ ring of 10 qubits in a strong staggered field; 20 or 50 repetitions | 58 | 0.29, 0.29 | 80, 80 |
| Weak XXX on a ring of 10 qubits, resonant with Z fields (-2h, h, h); 30 or 80 repetitions | 62 | 0.82, 0.82 | 78, 79 |
| ZZZZ at offsets 0, 1, 4 and 5 on a ring of 12 qubits, and an X field; 9 or 20 repetitions | 67 | 0.68, 0.55 | 575, 576 |
| X by about 2 pi / (3, 4 or 5), weak ZZ, and YY at distance 3, on 10 qubits; 15 or 40 repetitions | 67 | 0.45, 0.45 | 66, 68 |

- Each job has two product states out of a helix, a uniform tilt, a canted Neel state, a domain wall, a basis state with
  period 3, and a spiral from pole to pole.
- The observable is the central Z or X, a bond current, XX + YY at distance 4, a string of four Z, a projector on three
  qubits, or a Fourier mode of the transverse spin.
- The tolerance is 0.1, 0.03 or 0.01. A list has three cutoffs in the ratio 4:2:1. The finest is 0.005, 0.015 or 0.05
  times the time step, scaled by 0.3 for projectors and Fourier modes, and by 0.1 for the resonant ring.

## Limits

The jobs are small: of the three kinds, only `max_terms` 8,000 admits term budgets. The figures omit 63 jobs that took
the earlier build over 10 s, and a pilot of 47 completed jobs with larger limits, which had no miss after the change.
They include no `model` input, correlator, Slater determinant or Gibbs state.
