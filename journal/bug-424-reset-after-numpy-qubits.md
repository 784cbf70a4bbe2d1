# Bug 424: a reset moved before a gate with NumPy qubits

- **Found by:** A model tester.
- **Symptom:** `build_job` gave -1 where it should refuse a reset after a gate.
- **Cause:** `np.array([0])` is false, so the gate seemed to have no qubits.
- **Fix:** The qubits are listed without a truth test.
- **Tests:** `test_reset_after_a_gate_with_numpy_qubits_is_refused`.
