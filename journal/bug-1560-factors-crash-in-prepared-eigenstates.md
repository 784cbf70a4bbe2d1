# Bug 1560: a correlation in Pauli eigenstates that are given as Bloch vectors crashed the process

- **Found by:** A model developer, while fixing [bug 1122](bug-1122-product-shows-long-range-order.md).
- **Symptom:** In 0.8.0, `spin_correlation` of two distant sites in `{"bloch": [[0, 0, 1], [0, 0, -1], [1, 0, 0], [0, 0, 1]]}` ends with SIGSEGV.
- **Cause:** Such a state is a prepared state, and also qualifies for factors. The evaluator of plain values passed it strings with tag qubits, which it lacks.
- **Fix:** A program with tag qubits has no prepared states. Its plain values are never reported.
- **Test:** `test_factors_are_exact_in_states_of_bloch_vectors`.
