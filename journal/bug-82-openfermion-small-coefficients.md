# Bug 82: OpenFermion coefficients below 1e-14 were dropped

- **Found by:** A model tester.
- **Symptom:** An energy in joules was 0.
- **Cause:** OpenFermion's sums drop terms below 1e-8, and the conversion scaled by only 2^20.
- **Fix:** The exact scale is 2^400, which keeps everything above 1e-128 and leaves 1e100 finite.
- **Tests:** `tests/faults/connectors/openfermion_small_coefficients_dropped.py`,
  `python/tests/test_connector_inputs.py`.
