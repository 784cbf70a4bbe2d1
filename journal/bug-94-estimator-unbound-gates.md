# Bug 94: the Estimator refused gates that decompose only after binding

- **Found by:** A model tester.
- **Symptom:** `RVGate` and fractional powers with a parameter raised.
- **Cause:** Only `NonlinearParameterError` made it bind the points.
- **Fix:** These failures raise that error. Points are also bound if a name is invalid in a job, and over 100,000 points
  become several jobs.
- **Tests:** `tests/faults/connectors/estimator_refuses_gates_with_unbound_parameters.py`,
  `python/tests/test_connector_inputs.py`.
