# Bug 491: a fractional power of a global phase raised a ValueError

- **Found by:** A model tester.
- **Symptom:** `build_job` failed inside SciPy for an annotated `GlobalPhaseGate` in a custom gate.
- **Cause:** `decompose_unitary` took a matrix on no qubits for one on three or more.
- **Fix:** Such a matrix has no gates. Under a control, the caller adds its phase.
- **Tests:** `test_root_of_a_global_phase`.
