# Choosing and changing the basis

Timings are from a shared 32-core machine under a load of 30 to 45, so CPU seconds are given, from one or two runs.

## Which basis

Mean generator length alone is the wrong score: a Hubbard chain ties between the Pauli and the Majorana basis, yet a
quadratic Majorana generator never lengthens a key. The score is therefore the observable's length plus eight times the
mean growth per branch (length, or |length - 2| for Majorana modes).

The Jordan-Wigner order is not searched. Two orders differ by CZ gates, and each hopping term gives linear equations for
them with two unknowns each, which union-find solves. A random relabelling of the 288 Hubbard qubits compiles in 8.5 ms
to the same generator lengths as the plain circuit.

Wrong guesses:

- The letter of the Jordan-Wigner string on a qubit was first taken as the one whose count differs from the other two.
  Counts tie on some qubits (1,398 modes instead of 624 in the test). Sums of support hashes do not.
- Noise strings were first scored like generators. X and Y errors are long in the Majorana basis, and noisy kicked Ising
  got 13 basis changes in 14 steps. The cost of a channel does not depend on its length, so noise is now left out.
- Scoring one repetition picked Majorana modes for a CX ring that needed a basis change in every later repetition. A
  one-step repetition with a net Clifford gate is now scored together with the next one.

## When to change it

The first rule changed the basis at a mean generator length over 4. It lost to never changing:

| Circuit | over 4 | over 8 | over 16 | over 32 | never |
|---|---|---|---|---|---|
| CX ring, 200 qubits, 14 steps, 2.2e6 terms | 2.60 s, 150 MB | 1.22 s, 138 MB | 1.33 s, 135 MB | 1.33 s, 165 MB | 1.28 s, 165 MB |
| CX ring, 1,000 qubits, 40 steps, 2.4e4 terms | 0.34 s, 32 MB | 0.13 s, 37 MB | 0.17 s, 49 MB | 0.20 s, 60 MB | 0.28 s, 74 MB |
| kicked Ising near pi/2, 144 qubits, 1.3e7 terms | 9.8 s, 786 MB | 8.9 s, 788 MB | 8.4 s, 795 MB | 4.2 s, 765 MB | 6.0 s, 792 MB |

A change cost about 190 ns per term, not the two sweeps that were expected. It also gains less than expected: a key is a
product of generators from all earlier steps, so the frame that shortens the new ones lengthens the old ones. The limit
is now 24 modes with a gain of at least 2. Kicked Ising with Clifford couplings has a frame of period 4 and never
changes; forcing a change in each step took 4.4-4.8 s instead of 3.1 s.

## Qiskit's optimization levels

An 8x8 Hubbard circuit of 8,192 rotations at cutoff 1e-5, 4 threads, wall time:

| Form | Rotations | Rounds | Seconds | Value |
|---|---|---|---|---|
| plain | 8,192 | 80 | 0.94 | -0.1816 |
| level 0, `u cx` | 8,192 | 80 | 0.91 | -0.1818 |
| level 1, `rz sx x cx` | 8,192 | 80 | 0.97 | -0.1818 |
| level 2, `rz sx x cz` | 21,976 | 1,071 | 33.6 | -0.1421 |
| level 3, `u cx` | 19,304 | 533 | over 40 | |

The added angles are of order 1 (0.537, 0.650, 0.777), not rounding errors, so a wider Clifford tolerance would not help.
Undoing them needs a resynthesis of two-qubit blocks, which would also change the specified gate order. It was not built.

A second look, on three steps of a 4x4 lattice with Qiskit 2.6.3 and `rz sx x cx`: level 1 leaves 336 rotations after
the Clifford gates are removed, and levels 2 and 3 leave 400, of which 64 have large angles. Merging equal generators
across the rotations that commute with them removed none. The pattern is Z(-a), YY(t), XX(t), Z(a): a phase that
commutes with the sum of the two hopping rotations only together with the same phase on the other qubit, which Qiskit
has merged into neighboring blocks. No rule on single rotations sees that.

A design that would work, as an opt-in field, since it changes `points`:

1. Keep an SU(2) frame for each qubit beside the Clifford tableau, and absorb every single-qubit gate into it.
2. For each maximal two-qubit block, multiply out its 4x4 unitary in the incoming frames, and choose the outgoing frames
   from its KAK decomposition so that the rest is XX, YY and ZZ rotations. Where the decomposition is degenerate, choose
   the frames closest to Clifford gates.
3. Emit a frame as rotations only where it is not a Clifford gate within 1e-12.

The decomposition needs an eigenvalue routine and an arctangent that give the same bits on every machine. Until then the
documentation recommends level 0 or 1. It was built later: [circuit-rewriting.md](circuit-rewriting.md).
