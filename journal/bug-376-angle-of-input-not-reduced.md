# Bug 376: an angle variable that depends on inputs was not reduced

- **Found by:** A model tester.
- **Symptom:** With `input float x` at -0.6, `angle a = x; rx(a / 2) q;` gave the opposite sign to the same number as a
  constant. `crz(a)` and `a > pi` were wrong too, and a `float[16]` variable was not rounded.
- **Cause:** The conversion left a function of the inputs unchanged, so that it stayed linear.
- **Fix:** The reduction is a term of a pseudo-parameter, which is resolved when a rotation is complete. Whole turns are
  dropped, so a circuit that the reduction does not affect keeps its bits, and a point has the same bits in a sweep as
  alone. A fraction of a turn is added to the angle if it is the same at all points. Otherwise the circuit is nonlinear,
  and is refused. The turn is bounded from the range of each parameter, which can refuse a sweep whose parameters are
  correlated. Stored jobs before arithmetic 7 are read as before.
- **Tests:** `tests/input/test_input_conversions.py` and `connectors/angle_of_input_is_not_reduced.py`.
- **Cost:** Those nonlinear sweeps ran before, with unreduced angles.
