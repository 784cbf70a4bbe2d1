# Bug 80: a subcircuit named like a directive lost its gates

- **Found by:** A model tester.
- **Symptom:** Wrong values for the names `measure`, `delay`, `barrier` and `reset`.
- **Cause:** The converter and Qiskit's transpiler select by name.
- **Fix:** The converter tests types. Before the transpiler sees an annotated operation, every gate that is not standard
  gets a neutral name.
- **Tests:** `tests/faults/connectors/subcircuit_name_selects_directive.py`, `python/tests/test_connector_inputs.py`.
