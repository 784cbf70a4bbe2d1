# Bug 95: OpenFermion tensors of integers were refused

- **Found by:** A model tester.
- **Symptom:** "unsupported operator".
- **Cause:** OpenFermion multiplies tensors in place.
- **Fix:** A copy with complex tensors is converted.
- **Tests:** `tests/faults/connectors/openfermion_integer_tensor_refused.py`.
