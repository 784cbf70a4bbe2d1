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

## Commutators and batches

Each run of 0.8.0 prepared all shifted states from the start, and built 64 MiB of them before it found that they exceed that limit. The fix of
[bug 1300](bug-1300-gradient-truncates-large-preparation.md) needs none for products and shallow networks, and holds one batch otherwise.
Processor seconds and resident MiB of single runs on a loaded machine; a star marks a truncated preparation:

| Gradient | 0.8.0 | After |
|---|---|---|
| 10x10 Ising, 200 rotations of single qubits, 115,389 terms | 0.78; 36 | 0.53; 23 |
| 12x12 Ising, 144 rotations, 20 observables of 13 terms | 3.1; 33 | 0.12; 17 |
| 6x6 Hubbard, two layers of Givens rotations | 0.66; 45 | 0.20; 18 |
| 6x6 Hubbard, six layers | 1.7; 118 * | 2.1; 21 |
| 12x12 Hubbard, two layers | 0.43; 77 * | 0.59; 27 |
| 12x12 Hubbard, four layers | 0.91; 88 * | 2.7; 34 |
| One cluster of 10 qubits, 57 rotations, 33,476 terms | 4.5; 19 | 4.9; 18 |

## The cost that remains

In one large cluster, every string is in every light cone, and each evaluation sums over the state vector. One backward pass over that
vector would give all derivatives. A job with error bars still holds up to 64 MiB of shifted states.
