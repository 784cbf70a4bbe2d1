# Bug 93: a rounded two-qubit `UnitaryGate` raised

- **Found by:** A model tester.
- **Symptom:** `QiskitError` from the Weyl decomposition.
- **Cause:** It needs unitarity to about 1e-13.
- **Fix:** A less accurate matrix is replaced by its polar factor.
- **Tests:** `tests/faults/connectors/rounded_two_qubit_unitary_raises_qiskit_error.py`.
