# Bug 411: double excitations on rotated orbitals meet their tolerance and are 8 bars off

**Found by.** A model tester, in the fix of bug 331.

**How it showed.** UCC doubles on 12 qubits after Givens rotations by 0.01 in `prepare` gave 0.89211 ± 0.00062 for 0.89712.

**Cause.** Paths started only from branches that fail a parity check of the state, and ended at the first string that
passes. In a slightly rotated state nearly all strings pass, although their values are near 0.

**Fix.** A prepared state also has the parities of a nearby stabilizer state, and paths are traced for both sets. A state
can be far from every stabilizer state, so the qubits of gates on over three qubits are also hubs whenever the sets
differ. They are hubs beyond the paths' gate limit too, where the tester saw 1.28 bars for unrolled ring exchange.

The second search alone had no miss in 92 values with rotations from 1e-6 to 0.5 radians, and at most 0.5 bars. That
sample is too small to omit the rule for hubs.

**Test.** `tests/faults/physics/coupled_cluster_on_rotated_orbitals_exceeds_bar.py` and `PreparedStateTest`.

**Cost.** Such bars are near the bound from `truncated_l1`. Without `max_terms`, the script's two jobs meet their
tolerances at the cutoffs 5.8e-11 and 3.7e-9 instead of 6.1e-5, in 75 processor seconds instead of 1.5. The families
`prepared_chain`, `prepared_hubbard` and `small_hubbard` keep all 4,600 trusted steps, in 41 processor seconds instead of 43.
