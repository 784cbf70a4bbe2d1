# Bug 1681: the gradient of a long generator at the angle 0 took 170 times as long as in 0.8.0

- **Found by:** A model tester of the fix of [bug 1300](bug-1300-gradient-truncates-large-preparation.md), before its release.
- **Cause:** Rotations of its 16 qubits turned the generator into 65,536 strings, and each term of the operator was multiplied by all of them.
- **Fix:** In a product state, the generator is propagated separately on each set of qubits that nonzero angles connect, and the trace is a product.
- **What remains:** If Clifford gates connect those qubits, or the initial state is entangled, the long commutator is still used. It is slow, but exact
  where 0.8.0 truncated the preparation.
- **Test:** `test_derivative_by_a_long_generator_at_the_angle_0_is_exact`, whose generator exceeds the limit without factors.
