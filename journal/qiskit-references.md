# Which of Qiskit's values a circuit has

A model tester saw 30 `QDrift` circuits and 14 programs from `qasm3.dumps` differ from a reference, and bug 160 left the
Estimator and `build_job` with different values for a `PauliEvolutionGate` that has a `synthesis`. The tester's generator
is lost, so these are new samples, with Qiskit 2.6.3.

Qiskit itself has two values for that gate: `Statevector` and `StatevectorEstimator` use the exact matrix, whereas
`decompose`, the transpiler and the exporter use the synthesis.

| Sample | Outcome |
|---|---|
| 60 circuits with two `QDrift` gates, seeded or not | `build_job` equals the gates' `definition` and `decompose()` in all, and the exact matrix in none. A second build gives the same value |
| 419 exports of library gates: plain, nested, controlled and inverted | 402 equal `Statevector`. 4, all `PauliEvolutionGate`s, equal `qasm3.loads` of the program instead. 13 are refused, since the exporter writes complex literals or a Pauli label as an angle |

No value was wrong. The two interfaces stay different: the Estimator promises to replace `StatevectorEstimator`, and
`build_job` promises to follow an explicit synthesis, so equal values would break one promise. `circuit.decompose()`
gives both the synthesis. `test_job_has_the_qdrift_sample_of_the_gate` pins the sample.
