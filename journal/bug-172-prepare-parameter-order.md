# Bug 172: `prepare` permuted the parameter vector

- **Found by:** A model tester.
- **Symptom:** [0.1, 0.9] set b to 0.1 for the order [a, b].
- **Cause:** Names were ordered by first use.
- **Fix:** Qiskit circuits have the order of their composition.
- **Tests:** `tests/faults/connectors/prepare_permutes_parameter_vector.py`, `python/tests/test_connector_inputs.py`.
