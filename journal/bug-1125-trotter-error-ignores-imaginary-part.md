# Bug 1125: `trotter_errors` ignored a correlator's imaginary part

- **Found by:** A model tester, before correlators were released.
- **Symptom:** A Green's function that is imaginary by symmetry had a Trotter error of 0, and was 0.0152 from continuous time.
- **Cause:** The estimate compared only the real parts of the two runs.
- **Fix:** It takes the modulus of their difference, as `errors` does. The tester's job now reports 0.0154.
- **Test:** `tests/local/test_complex_trotter_errors.py`.
