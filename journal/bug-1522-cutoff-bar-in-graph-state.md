# Bug 1522: cutoffs report 0 in a graph state, with the tolerance met

- **Found by** a model tester. It is the part of [bug 1126](bug-1126-signal-below-all-cutoffs.md) that its fix did not cover.
- **Symptom.** An Ising quench from a graph state with 8 neighbors gives 0 ± 0.14 for 0.51, and the tolerance of 0.2 is reported as met. Lists of cutoffs were 11 bars off. It needs no
  `prepare`: the Estimator gave 0 ± 0.026 for 0.128 on a circuit that starts with the Clifford gates.
- **Causes.**
  1. The signal is in a stabilizer of 9 qubits, which no cutoff reaches. The bar allows for such a signal only if the reference lacks a correlation, and that was measured on pairs of qubits, and only in prepared states.
  2. That allowance was at most about 2.5 times the truncated norm S. With small steps, one string loses its amplitude coherently, here 3 S.
  3. The first sign of the signal lowered the bar, from 0.36 to 0.30 at an error of 0.42. It ended the allowance linearly, while the term for a missed value rises with a cube.
- **Fix.** The reference of a pure state is mixed exactly if it lacks a correlation, on any number of qubits. So its impurity now counts, in the basis that includes the circuit's Clifford gates
  (`reference_purity.cc`). The allowance may reach the coherent size T, and no visible value ends it. There is no new constant. Results of arithmetic versions below 10 keep their bars.
- **Tests.** The two tests of graph states in `tests/local/test_unobserved_values.py`.

| Random graph quenches on 11 to 14 spins, 30% of them without `prepare` | Jobs with a miss | Largest error / bar | Median bar / error | Trusted steps | Processor seconds |
|---|---|---|---|---|---|
| 98 jobs: before; with the impurity alone | 4; 0 | 3.95; 0.82 | 31; 41 | 420; 394 | 73; 73 |
| 116 further jobs: before; with T, and an allowance that only explained values end | 11; 0 | 5.38; 0.93 | 18; 23 | 513; 498 | 76; 76 |

The impurity alone left one of the tester's four cases 1.4 bars off. With the spin of a separate chain added to the observable, 14 jobs erred by up to 1.29 bars before, by 0.74 with the second
row's form, and by 0.29 with the final one. Four Hubbard jobs from singlets on 4x4 got bars up to 5% wider. As in bug 1126, the cost falls on values whose
signal is invisible: the tester's tolerance jobs take 2 to 8 s instead of 0.1 to 0.4.

**Not covered.**

- Only the first repetition's basis is measured, and no shifted state of a gradient.
- The terms that another part of the observable adds count as evidence, which lowers the allowance.
