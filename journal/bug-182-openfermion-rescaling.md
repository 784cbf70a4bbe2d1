# Bug 182: the fix of bug 82 refused valid OpenFermion operators

- **Found by:** A model tester.
- **Symptom:** `DOCIHamiltonian` and single-precision coefficients failed.
- **Cause:** One setter raises, and 2^400 overflows a float.
- **Fix:** A new operator with complex doubles is scaled.
- **Tests:** `tests/faults/connectors/openfermion_operators_refused_after_rescaling.py`.
