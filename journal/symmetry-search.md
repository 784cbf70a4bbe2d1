# Finding symmetries

The engine stores one string for each orbit, so the compiler has to find exact signed permutations of the modes in about
2 ms for `hubbard`. All times here are from a machine with a load of 25 to 60 on 32 cores.

## Search

I wrote individualization and refinement instead of using bliss or nauty, and did not time those. Three things have to
act inside the search: signs, since only a subgroup of the graph's automorphisms has a solution over GF(2); a limit
counted in operations; and the choice of a subgroup.

| Job | Order | Search |
|---|---|---|
| `hubbard` | 8 | 1.7-2.6 ms |
| `ising` | 2 | 0.4 ms |
| 12x12 periodic, energy | 1,152 of 2,304 | 45 ms |
| 44x44 open, density | 16 | 57 ms |
| 44x44 periodic, energy | 352 | 0.37 s |
| a million random gates | 1 | 0.05 s or less |

- **Symbols.** Each distinct angle with its derivatives is a symbol, so a proof is an identity between integer
  polynomials. Rounds that differ only in their angles are then one constraint.
- **Layers that commute as wholes.** Multiplying out the blocks is unnecessary: the commutator of the two sums is linear
  in the anticommuting pairs, and has to cancel term by term.
- **One search.** Candidate pairs of rounds are joined first, and those that no generator exchanges are separated again.

## What hid symmetries

| Cause | Example | Remedy | Order |
|---|---|---|---|
| The earliest round mixes layers at a boundary | second order; 11x11, density | rounds of consecutive gates | 8 to 16 |
| The same after a transpiler has reordered the gates | 5x5, Z | wait for a round of the same extent | 4 to 8 |
| Modes X and Z | XXZ | a second search with modes X and Y | 1 to 2 |
| Rounding errors of a transpiler | Ising, level 2 | equalize angles within 2e-11 | 1 to 2 |

Not solved: in a transpiled second-order circuit the outer hopping layers of two steps merge, and the doubled angle no
longer matches the other direction. The order is 4 instead of 8.

A group that must not depend on `repeat` has to hold for a second repetition. X gates that prepare a Neel state change
the relative sign of XX and YY there, which removes the charge maps even from a job with one repetition.

## The largest group is not the fastest

My first version filled the limit with whatever it found first, such as permutations of idle qubits. A stored term's time
grows with its stabilizer, so such jobs became slower. Each generator is now judged on 48 random walks of 8 to 24 branches.
All Hubbard groups stayed, and a star of 200 qubits gets at most order 2.
