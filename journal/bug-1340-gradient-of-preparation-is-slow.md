# Bug 1340: the gradient of a `prepare` with many parameters takes 40 times as long as in 0.7.0

- **Found by:** A model tester of the fix of [bug 248](bug-248-gradient-changes-limited-value.md), before its release.
- **Cause:** Each final term was evaluated in two shifted states for each of the preparation's rotations with a parameter.
- **Fix:** A string is evaluated only for the rotations with whose light cone it may anticommute. Its other derivatives are exactly 0.
- **Test:** `ParametricPreparationTest.OnlyStringsInTheLightConeOfARotationHaveADerivative`. 329 random jobs with symmetries, noise, Slater
  determinants and Clifford angles also agreed with 0.7.0 at the cutoff 0, to 1e-6 beyond their bars.

Processor seconds of single runs on a loaded machine:

| Gradient | 0.7.0 | Before | After |
|---|---|---|---|
| 10x10 Ising, 200 rotations of single qubits, 115,627 terms | 0.13 | 5.5 | 0.78 |
| 6x6 Hubbard, 140 Givens terms, 17,703 terms | 0.05 | 0.73 | 0.55 |
| 4x4 Hubbard, 60 Givens terms, 17,211 terms | 0.04 | 0.10 | 0.16 |
| One cluster of 10 qubits, 30 rotations, 155,728 terms | 0.4 | 12.7 | 12.1 |
| 12x12 Ising, 144 rotations, 20 observables of about 13 terms | 0.09 | 2.6 | 2.7 |

## The cost that remains

The values are exact where 0.7.0 truncated the preparation, so the fix of bug 248 stays.

- In one large cluster, every string is in every light cone, and each evaluation sums over the state vector. One backward pass over that
  vector would give all derivatives.
- Each run prepares all shifted states from the start, which is quadratic in the rotations. In the last row, 60% of the time is the
  sines and cosines of the same angles.
- A run builds up to 64 MiB of shifted states before it finds that they exceed that limit. So `run --memory 48M` refuses a 12x12 Hubbard
  gradient with Givens rotations that 0.7.0 computed in 17 MiB.
