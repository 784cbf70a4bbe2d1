# Bug 412: three-qubit excitations meet their tolerance and are 5.7 bars off

**Found by.** A model tester, in the fixes of bugs 331 and 333.

**How it showed.** Excitations from each of 3 qubits to each pair of 13 others gave 0.7909 ± 0.0082 for 0.7443.

**Cause.** Both fixes applied only to gates on over three qubits. A three-qubit excitation has no mean field in a Fock
state either, and with at most 18 neighbors no qubit was a hub.

**Fix.** A path through a gate on three qubits counts in full, unless the reference applies it exactly. That and the fix
of bug 413 left 12 misses in 47 values on 7 to 9 qubits, all in a job with 30 repetitions. So a qubit is also a hub if its
distinct triples exceed the limit for neighbors. That family then had no miss in 434 values.

**Test.** `tests/faults/physics/three_qubit_excitations_exceed_bar.py`.

**Cost.** The job above no longer meets its tolerance within 30,000 terms. The family `constrained_chain` keeps 384 of 386
trusted steps, in the same 32 processor seconds. `kicked_ising_4x5`, `floquet_ising_3x6`, `near_clifford` and
`random_hamiltonian` keep all.
