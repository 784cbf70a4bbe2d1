# Bug 1120: numbers that passed a limit only by rounding were refused

- **Found by:** A model tester.
- **Symptom:** The Bloch vectors of single-precision libraries, `[0.707107, 0, 0.707107]`, and the densities 1 + 4e-16 and
  -1e-17 were invalid input.
- **Cause:** Bloch vectors and sums of probabilities had an allowance of 1e-12, and single probabilities had none.
- **Fix:** Densities, `gamma` and all noise probabilities are clamped within 1e-5 of their range. A Bloch vector or a list of
  error probabilities is normalized within the same tolerance. Input that was valid before is not rescaled, so its bits stay.
- **Choice of 1e-5:** Fifteen probabilities of 0.066667 sum to 1 + 5e-6, so 1e-6 would refuse six printed digits.
- **Test:** `tests/input/test_rounded_inputs.py`; 19 of its 28 cases failed before.
