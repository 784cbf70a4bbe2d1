# Bug 81: an ffsim Hamiltonian was misplaced beside ancillas

- **Found by:** A model tester.
- **Symptom:** -0.882 for 0.141.
- **Cause:** The beta modes started at half the circuit's width.
- **Fix:** They start at the operator's `norb`. A `FermionOperator` has none, and keeps the documented half width.
- **Tests:** `tests/faults/connectors/ffsim_orbital_count_taken_from_circuit_width.py`.
