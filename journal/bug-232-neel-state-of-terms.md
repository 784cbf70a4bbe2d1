# Bug 232: `"neel"` of a `hamiltonian` model was a stripe state

- **Found by:** Two model testers.
- **Symptom:** A rung correlation of +0.25 at the coefficient 0, and -0.25 at 1e-9. A 4x4 Ising model with 1/r^6
  couplings had the energy -2.01 for -21.78.
- **Cause:** The fixes of bugs 180 and 201 read only listed `bonds`. Terms of coefficient 0 were dropped before the
  graph was formed, and the test of a chain's strengths saw no term.
- **Fix:** Bonds and terms become one list of couplings with magnitudes, to which one rule applies. If a coupling has a
  parameter or depends on time, its strength is unknown. A frustrated graph is then a chain only if its magnitudes depend
  on the difference of the indices alone.
- **Tests:** Three scripts `tests/faults/physics/neel_state_*`, and `test_neel_state_has_one_rule_for_bonds_and_terms`.
- **Cost:** More frustrated `hamiltonian` models need an explicit state, such as a disordered chain with further
  couplings that are parameters, or stronger than its weakest bond.
