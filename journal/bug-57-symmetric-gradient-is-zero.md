# Bug 57: with symmetries, a derivative is 0 near Clifford angles

**Found by.** A model tester.

**How it showed.** A derivative of -1 was 0 at about 1% of the points of a 2x2 Hubbard sweep.

**Cause.** A probe hashed its gate's signed angle. Gates that a symmetry exchanges with opposite angles got unrelated
probes, and the mean over an orbit cancelled their tangents by chance.

**Fix.** The probe hashes the absolute angle.

**Test.** `tests/faults/engine/symmetric_gradient_is_zero_near_clifford_angles.py` and `GradientSweepTest`.

**Cost.** None.
