# Bug 78: `PermutationGate` went through its dense matrix

- **Found by:** A model tester.
- **Symptom:** 0.9098 for 0.9211 on 6 qubits, and `MemoryError` on 24.
- **Cause:** The gate has a matrix and no definition.
- **Fix:** It becomes swaps. Integer powers of annotated operations are repetitions, which Qiskit would also take of the
  matrix.
- **Tests:** `tests/faults/connectors/permutation_gate_decomposed_as_dense_matrix.py`,
  `python/tests/test_connector_inputs.py`.
