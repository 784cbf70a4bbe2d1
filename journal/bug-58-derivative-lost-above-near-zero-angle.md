# Bug 58: derivatives are 0 just above the angle 2^-7

**Found by.** A model tester.

**How it showed.** rx(a) with the observable 0.1 Y at cutoff 1e-3 had the derivative 0 for a from 0.0079 to 0.0099.

**Cause.** The probe fell from 1/8 to 1/512 at that angle.

**Fix.** The probe is continuous: 1/8 up to 2^-7, then inverse to the angle, and 1/32 from 2^-5 on.

**Test.** `tests/faults/engine/derivative_lost_just_above_near_zero_angle.py` and `GradientSweepTest`.

**Cost.** Gradients with angles from 0.008 to 0.125 keep more terms. Bug 59 has the measurements.
