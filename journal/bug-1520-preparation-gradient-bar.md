# Bug 1520: a derivative by an angle of `prepare` misses its bar, with the tolerance met

- **Found by** a model tester. It was new in 0.8.0.
- **Symptom.** With RY(a) in `prepare` at a = 0, and 15 ZZ bonds at that qubit, the derivative of X is -0.2145 ± 0.0117 for -0.0492, and the
  tolerance of 0.02 is reported as met. Without a hub it was worse: the derivative of a GHZ parity, with six bonds at each spin, erred by up to 448 bars.
- **Cause.** Such a derivative is half the difference of two values in shifted states. The unseen error evaluated the truncated branches only in
  the unshifted states, where they have no value.
- **Fix.** An angle of the preparation counts like one of the circuit. At a hub it gets the branches' whole magnitude. Elsewhere `ShiftedStateTracer`
  follows a sample of the branches to the end of the program, and adds their paths' derivatives without signs.
- **Tests.** `test_bar_covers_the_derivative_of_a_hub_by_a_preparation_angle` and `test_bar_covers_the_derivative_of_a_parity_by_a_preparation_angle` in
  `tests/local/test_parametric_preparation.py`.
- **Cost.** On 120 random jobs of 7 to 9 qubits, drawn after the fix, the worst error fell from 0.93 to 0.53 bars. The median bar rose from 49 to 61 errors, and
  the processor time from 6.0 to 6.9 s. A job whose tolerance was falsely met needs finer cutoffs now.
- **Not built.** The shifted states as further initial states of the scan. That would count the values outside a rotation's light cone, which cancel exactly.
- **Not covered.** The bound for amplitude damping still counts the decays that a branch needs in the unshifted states.
