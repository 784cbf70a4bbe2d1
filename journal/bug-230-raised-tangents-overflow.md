# Bug 230: raised tangents overflow in a deep circuit

**Found by.** A model tester.

**How it showed.** With a gradient, 9,500 repetitions of 60 rotations on 3 qubits gave the value 0 and the derivative 0.

**Cause.** Since bug 59, the forward pass raised a cancelled tangent by a quarter of its partial sums, without a cap. Each
raise adds to the tangents' norm, which grew exponentially until NaN failed every magnitude test.

**Fix.** Only a tangent below 1, the bound on the scaled operator's norm, is raised, and by at most 1. The squared norm
of the tangents then gains at most a constant for each rotated pair. Smaller tangents keep their bits.

**Test.** `tests/faults/engine/raised_tangents_overflow_in_deep_circuit.py`.

**Cost.** None from the cap. Below it, tangents still grow in a circuit of thousands of rounds, and keep terms that the
cutoff would remove: the tester measured 8.2 s instead of 0.9 s on a kicked Ising chain. Bug 59 records why a cap
relative to the cutoff or the coefficient loses derivatives.
