# Bug 96: `check-qasm` omitted elements of integer input arrays

- **Found by:** A model tester.
- **Symptom:** `build_job` refused a correct vector.
- **Cause:** The first element's missing value ended the declaration.
- **Fix:** All elements are registered before that error is rethrown.
- **Tests:** `tests/faults/connectors/check_qasm_omits_integer_array_inputs.py`.
