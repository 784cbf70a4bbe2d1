# OpenQASM 3 in the binary, and an Estimator that equals Qiskit's

## OpenQASM

Qiskit's importer bound gate arguments alphabetically and misread slices and integer division, so version 3 moved into the
binary. The version 2 reader expanded gates from a static table, which cannot express loops, variables or subroutines.

- **One interpreter for both versions.** A recursive-descent parser over PEGTL tokens emits postfix code with resolved
  slots. Postfix code keeps a sum of 100,000 terms from becoming a tree of that depth. Each global statement is executed and
  dropped, so only definitions stay in memory. A PEGTL grammar with actions was not extended: version 3 needs the symbol
  table to tell an assignment from a gate call, and keywords of version 3 are ordinary names in version 2.
- **Memory.** A short text can expand to 16 million rotations. Lowering that limit would refuse jobs that the manual allows.
  The first pass keeps a bounded amount and only counts beyond that; a second pass stores a valid large circuit. A coordinator
  makes only the first pass and stores nothing: 14.7 million rotations from 700 bytes take 10 MB and 5.6 s. With a fixed
  bound of 32 MiB, a flat file of a million gates was read twice (2.8 s of CPU time against 0.67 s in 0.2.0), so the bound
  now grows with the text. A callback that reserved the size before the second pass was removed: the cluster limits
  allocations itself.
- **Modifiers** act on a captured list of rotations with its global phase. The phase of `U` is that of the `stdgates.inc`
  that Qiskit ships (`x` is `U(pi, 0, pi)` and `gphase(-pi/2)`). The same file defines `CX` as `ctrl @ U(pi, 0, pi)`, which
  contradicts it, and Qiskit writes that definition too, so it is recognized.
- **Functions.** Series in binary128 replace libm. Boost.Multiprecision was not used because its inverse functions start
  from libm's values; it was not timed. In 18,000 samples the error against `long double` is at most 0.502 ulp.
- **Cost.** A million gates of flat OpenQASM 2 take 1.4 to 1.6 s of CPU time against 0.8 to 1.0 s in 0.2.0 (three alternating
  runs, busy machine). The profile is flat: tokens, allocation and values.
- **Compatibility.** With arithmetic version 1, 30 random programs with nested definitions and 60 random Hubbard models give
  the same gates and observables as 0.2.0, bit for bit. 1.1 million fuzzer inputs under ASan and UBSan found no fault.

## Exponentials in the Estimator

`StatevectorEstimator` applies the exact exponential of a `PauliEvolutionGate`. Terms that commute with all others are exact
rotations. The rest use the Suzuki formula of order 2, 4, 6 or 8 that needs the fewest rotations for an error of the cutoff.
A dense matrix was rejected as the general method: its synthesis has large angles that cancel only in exact arithmetic.

Largest ratio of one step's error in norm to weight x d x (rate x d)^p, over 40 random Hamiltonians of 1 to 4 qubits and 2 to
11 terms, at rate x d = 0.3 (1 for order 8):

| Order | 2 | 4 | 6 | 8 |
|---|---|---|---|---|
| Ratio | 0.18 | 7.2e-3 | 3.8e-5 | 2.2e-8 |

At cutoff 0, the values of the tests agree to 1e-10. At cutoff 1e-6, one three-qubit case differs by 2.1e-5, which is
truncation and within `truncated_l1`.
