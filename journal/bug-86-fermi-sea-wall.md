# Bug 86: `fermi_sea` mixed distinct levels beside a large potential

- **Found by:** A model tester.
- **Symptom:** Uniform densities in a trap with walls of 1e12.
- **Cause:** Degeneracy and convergence were relative to the largest row norm.
- **Fix:** Energies are relative to the potential at the Fermi level, in units of the hopping.
- **Tests:** `tests/faults/physics/fermi_sea_wrong_with_hard_wall.py`, `tests/input/test_edge_cases.py`.
