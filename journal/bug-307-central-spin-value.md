# Bug 307 (open): a central spin's value meets its tolerance and is 5 bars off

- **Found by:** A model tester.
- **Symptom:** With 60 bonds and a last layer that commutes with the observable, the tolerance 0.01 gives -0.6721 ±
  0.0098 for -0.6212. Ten of about 1,700 similar circuits missed their bars, by up to 5.3 times.
- **Cause:** Not established. With that layer the correction is -0.0004 instead of 0.0575, and the hub's unseen error
  assumes that the correction has seen the branches.
- **Fix:** None has been tried.
- **Tests:** `tests/faults/physics/central_spin_value_meets_tolerance_falsely.py`, an expected failure.
