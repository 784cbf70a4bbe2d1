# Bug 181: `extend` dropped the measurements of a Qiskit circuit

- **Found by:** A model tester.
- **Symptom:** -1 for 0.605.
- **Cause:** `build_job` left no trace of final measurements.
- **Fix:** With `keep_operator` it lists them as OpenQASM, which the engine refuses to repeat.
- **Tests:** `tests/faults/connectors/extend_drops_qiskit_measurements.py`.
