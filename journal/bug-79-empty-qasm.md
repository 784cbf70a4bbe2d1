# Bug 79: an empty OpenQASM file ran as the identity

- **Found by:** A model tester.
- **Symptom:** The job succeeded with the initial values.
- **Cause:** A program without qubits counted as one with physical qubits.
- **Fix:** It is refused as `circuit`, as `prepare` and as an entry of `gates`. Stored jobs of earlier arithmetics are
  still read.
- **Tests:** `tests/faults/connectors/empty_qasm_file_runs_as_identity.py`, `tests/input/test_edge_cases.py`.
