# General models and prepared states

0.2.0 evolved one model from product states. past-measurements.md has the timings of what follows. Only the chosen designs were
built; the alternatives were rejected by argument.

## Layers for any Hamiltonian

Colouring single strings would give the Heisenberg model three layers (XX, YY, ZZ), but each would break U(1), and so would
a Hubbard layer with XX and without YY. Strings with equal X support and Y parity therefore stay together. Colouring each
bond direction first and then merging whole layers gives 5 layers for the 12x12 Hubbard model, open or periodic and in both
mode orders, and 4 for Heisenberg. The quench from OpenFermion's operator has 15% more terms than the built-in one at cutoff
1e-6; it applies the particle-number rotations that the built-in model omits.

A complex hop is split into its real and imaginary part. Conjugating with Z rotations is exact, but their large angles would
branch every string. Exact Euler angles are not linear in the hopping parameter or in the time step.

## Mode order

Pauli terms do not show which fermionic order they came from, so OpenFermion's interleaved `fermi_hubbard` gave a wrong
value silently. Fermionic operators now reach the binary as such, and a model with spin refuses them without spin labels.
Guessing the interleaved order there would have silently changed programs that used the documented blocked one.

## Time dependence

The Heisenberg picture starts at the last step, so different steps share nothing between times. Each output time became a
parameter point with a prefix of the unrolled circuit, which needs nothing new in the engine or the scheduler. All 20 times of
a pulse cost 3.6 times the last one alone.

## Prepared states

The state evaluates each term, and the operator is never propagated through the preparation. Applying the preparation and its
inverse around every step would have covered all circuits, but its truncation error accumulates and it costs more than
separate propagations for a deep preparation. Forking the operator after each step would be the general answer; it needs a
second operator in the engine and in checkpoints, and was not built. Such preparations use `output_steps`.

Tables for clusters and Pfaffians for Gaussian states, both behind a Clifford frame, cover the rest. Singlets and mixed
product states cost 1.2 to 1.3 times the Neel state. A Fermi sea costs 10 times as much, since its parities exclude
almost no term and each of a representative's 16 images needs a Pfaffian.

Three of ffsim's Hamiltonian types on 3 orbitals, and its `PrepareSlaterDeterminantJW`, were compared once with ffsim, and
agreed to the Trotter error (below 1e-6). CI does not install ffsim, which needs PySCF and JAX.
