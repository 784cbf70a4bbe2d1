# Bug 1036: `conj(a) - conj(b)` became the angle 0 with Qiskit 2.4.0

- **Found by:** A model tester.
- **Symptom:** 1.0 for 0.267.
- **Cause:** That release has the derivative 0 for `conj`, and the check of linearity gave all parameters one value.
- **Fix:** The check uses distinct values. If it fails, the scales are taken from values at unit vectors and checked again.
- **Wrong guess:** That `sign(a - 1) - sign(a - 2)` also passes. Qiskit 2.4.0 and 2.6.3 refuse its derivative.
- **Tests:** `test_wrong_derivatives_that_cancel_are_detected`, which supplies the wrong derivatives under any release.
- **Cost:** None measured.
