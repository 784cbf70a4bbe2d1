# Input with a wrong or ambiguous meaning

A review found twelve inputs that gave a wrong value with exit code 0, and eight scripts of valid input that was refused or
mislabelled. The rule for each: compute what the defining document says, and refuse with the remedy where two documents
disagree. Sources: the OpenQASM specification's `types.rst` and `classical.rst`, the source of the Braket SDK and its
simulator, and that of Qiskit 2.6.

## OpenQASM types

Integers were `int64_t` and sized angles were doubles. Integers are now exact 128-bit values, wrapped on conversion to a
type, and a sized angle carries its bits. The alternative, a 64-bit pattern with a sign flag, needs a signed and an unsigned
form of every operator. The specification says that promotion mimics C99, but leaves the width of `int` open. With 64 bits,
a `uint[8]` of 1 minus 3 is -2, as before, and only `uint[64]` wraps inside an expression.

Reading the specification against the code found further wrong values: `popcount` and `rotl` of negative sized integers,
widths above 64 (silently 64), `float[16]`, `angle ** number`, an index set before a further dimension, a bit register as an
index, an integer input with the value 2.5, a gate named `nop`, and `#include`, which was skipped as a pragma.

## Integer division

| Option | Result |
|---|---|
| Truncate (specification) | `rx(k/10)` is the identity for k < 10 |
| Divide as reals (Qiskit) | contradicts the specification |
| Refuse every inexact division | refuses `q[n/2]` and `const int half = n/2` |
| Check the syntax of gate arguments | misses `float a = 1/2; rx(a) q;` |
| **Mark the value, and refuse it as an angle or exponent** | chosen; a conversion to an integer type clears the mark |

## Braket

Noise and unitary pragmas are refused. Applying them would need noise in the OpenQASM gate collector and a matrix synthesis
in C++; the job format already has noise entries. Every gate class of the SDK but `Unitary` and `PulseGate`, with and
without a control, was exported by the SDK and compared with its own unitary: 77 of 78 programs agreed to 1e-12. The other is
`ctrl @ U`, where Braket has Qiskit's global phase and not the specification's. It is refused if the program has any other sign
of Braket. Without one it is a valid program of the specification, and is read as that.

## States

- `fermi_sea` includes the potentials. The old state describes a quench of the potential, so `"potentials": false` keeps it.
- `prepare` requires `occupations`. A default of the vacuum would silently change the jobs that relied on the Neel state.

## Exports

Two simplifications hold for values but not for the operator: the removal of an initial reset, and the omission of the
Hubbard model's term U N / 2. An export now keeps the reset. It keeps the term only if an observable does not commute with N,
since the further gates would change the truncation, and the export would no longer match the term count of `run`.

## PauliEvolutionGate

Qiskit stores an omitted `synthesis` as `LieTrotter()`. `build_job` now takes that as the exponential, as `Statevector` and the
Estimator do, and follows any other synthesis. Being exact only with a tolerance would keep old jobs with cutoffs cheap, but
cutoff 0 and a tolerance would then disagree on one circuit. Ignoring every synthesis would discard an explicit choice.

## Mode order

Sorting interleaved modes is a permutation of the qubits and a CZ gate on each exchanged pair, so a Pauli string maps to one
Pauli string and a sign. The earlier route through `reverse_jordan_wigner` needed OpenFermion, and 2^k products for k factors.

## Stored jobs

The branches for the bits of version 1 are gone. A job of an older arithmetic is parsed without the new refusals, only to read
what it stored. To compute it again, it is parsed as a new job.
