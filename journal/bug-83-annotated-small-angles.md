# Bug 83: annotated operations lost small angles

- **Found by:** A model tester.
- **Symptom:** 200 weak gates gave 0 for 3.1e-3.
- **Cause:** Qiskit's two-qubit synthesis approximates.
- **Fix:** Up to 6 qubits, an operation with a matrix part or a fractional power is decomposed exactly from its matrix.
  Otherwise `unitary` stays in the transpiler's basis. A control of a `UnitaryGate` on more than 6 qubits in total still
  took Qiskit's synthesis, which is bug 377.
- **Tests:** `tests/faults/connectors/annotated_operation_drops_small_angles.py`,
  `python/tests/test_connector_inputs.py`.
