# Bug 377: annotated operations on more than 6 qubits lost small angles

- **Found by:** A model tester.
- **Symptom:** A Hadamard test of a layer with one weak two-qubit matrix gave 0 for -1.0e-3. An inverse lost such angles
  too.
- **Cause:** The fix of bug 83 left wide operations to Qiskit's transpiler, whose synthesis approximates.
- **Fix:** Each matrix and each fractional power under a modifier is replaced by its exact decomposition, with its
  global phase, before the transpiler adds controls.
- **Tests:** `test_wide_annotated_gate_keeps_small_angles` and
  `connectors/wide_annotated_operation_drops_small_angles.py`.
