# Bug 71: the error of exponentials was in no error bar

- **Found by:** A model tester.
- **Symptom:** 100 `PauliEvolutionGate`s were 0.017 off beside a bar of 3e-7.
- **Cause:** Each gate was decomposed to the cutoff in norm, whatever the gate count, `repeat` and the observable's
  coefficients.
- **Fix:** The accuracy is divided by twice the observable's 1-norm, by `repeat` and by the count of approximated gates,
  which a first conversion finds. The total is the cutoff, a tenth of the finest of several, or a thousandth of the
  tolerance. The Estimator adds it to `stds`. A job file has no field for it, so `errors` of `build_job` lacks it.
- **Tried:** A thousandth of the cutoff. The smaller rotations were truncated so much that a tester's circuit of 20
  exponentials at cutoff 1e-4 gave 0.014 +- 0.97 for -0.125, where 34befef gave -0.097 +- 0.075.
- **Tests:** `tests/faults/connectors/evolution_gate_error_missing_from_error_bar.py`,
  `python/tests/test_connector_inputs.py`.
- **Cost:** More rotations for each exponential, and a second conversion of a circuit with several. Not timed.
