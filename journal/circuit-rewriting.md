# Rewriting circuits: merging, transpiled and unrolled input

All times are from a machine with a load of 25 to 90 on 32 cores.

## Merging

A mirror circuit gave 0.43 for 1, because each half truncated. Merging inside a round is not enough: a pair that cancels
must also stop separating its neighbors. The pass keeps a stack of live rotations for each Pauli component.

- It raised the compile time of a million ZZ-brickwork gates from 0.7-1.1 s to 1.2-2.1 s, mostly for a second lowering.
- I first sorted a merged angle's parameters by index. The rounding then followed the key order of the job file.

## Undoing Qiskit's synthesis

[basis-choice.md](basis-choice.md) proposed choosing the frames closest to Clifford gates. No choice is needed: in the
frame of the gates emitted so far, a block's interaction is a 3x3 matrix that does not depend on the decomposition. It is
already a set of Pauli rotations unless the source had a single-qubit rotation there.

Rotations and rounds after compiling, with Qiskit 2.6.3 at level 2:

| Circuit | Source | Before | After |
|---|---|---|---|
| Hubbard 8x8, 12 steps, `cx` | 6,144 in 60 | 8,688 in 87 | as the source, with order 8 |
| the same, `cz` | | 19,980 in 846 | likewise |
| the same, `ecr` | | 37,708 in 1,782 | likewise |
| Ising 12x12, 14 steps, `ecr` | 7,728 in 28 | 16,750 in 254 | as the source |
| XXZ 6x6, 5 steps, `u cx` | 900 in 20 | 3,414 in 152 | as the source |

Errors do not accumulate: 80 steps of the 12x12 Hubbard circuit also give the source's 96,000 rotations.

- **Fields.** A Z field passes through XX + YY, so the first version emitted only differences. They drifted to 0.46 and
  differed in each step: 47 rounds for 36 on a disordered chain. Solving the phases with a union-find structure restored
  the source's rounds. The mean field remains as one last layer. A uniform potential in the Hubbard model still costs 47
  rounds for 40.
- **Caching** the decompositions of equal blocks, with inlined quaternion products, took the 8x8 `cx` circuit from 240 to
  38 ms. The 12x12 circuit of 80 steps still takes 1.4 s (`cx`) and 2.0 s (`cz`), apart from reading 74 and 244 MB.
- **Accepting any gain** was wrong. Random circuits were rewritten too, which took 3 to 7 s for a million gates and added
  depth. Without a transpiler's rounding errors the gain must now be 40%, first on a trial of 20,000 gates.

CPU seconds of the whole process on one thread, median and range of three alternating runs:

| Circuit, cutoff | `layers` | Level 2, `cx` | Level 2, `ecr` |
|---|---|---|---|
| Hubbard 8x8, 3e-9 | 5.65 (5.47-5.68) | 7.55 (5.32-7.61) | 6.20 (5.19-7.28) |
| the same, 3e-8 | 0.65 (0.60-0.76) | 1.07 (0.83-1.08) | 1.60 (0.88-1.66) |
| Hubbard 6x6 with disorder, 1e-9 | 4.77 (4.45-5.35) | 4.70 (4.28-5.10) | 4.04 (3.84-4.37) |
| Hubbard 5x5, 3e-10 | 2.29 (1.55-2.49) | 1.86 (1.73-1.92) | 1.82 (1.45-1.85) |
| Hubbard 6x6, second order, 3e-10 | 2.93 (2.22-3.34) | 7.01 (4.45-7.40) | 5.06 (4.78-5.96) |
| Ising 12x12, 1e-7 | 1.78 (1.48-2.90) | 1.92 (1.53-1.93) | 1.67 (1.43-2.31) |
| `heisenberg`, 2 steps, 1e-4 | 3.23 (2.96-4.60) | 3.95 (3.39-5.11) | 3.68 (3.53-4.59) |
| XXZ with disorder, 3e-5 | 0.29 (0.27-0.51) | 0.36 (0.34-0.68) | 0.42 (0.32-0.57) |
| XXZ with a uniform field, 3e-5 | 0.24 (0.22-0.31) | 0.25 (0.18-0.29) | 0.25 (0.21-0.28) |

Short jobs miss a ratio of 1.5 because they have to read the longer circuit, and the second-order circuit because it
loses the reflection ([symmetry-search.md](symmetry-search.md)).

## Unrolled steps

An exact period of the gate list compiles like `repeat`, which also covers swap networks and second-order steps. It is
refused where periods overlap: five periods of a staircase of 20 gates take 28 rounds together, and 100 apart. A
transpiler reorders gates, so there the period is found among the rounds: the Ising circuit went from 6 distinct lists of
operations to 1.
