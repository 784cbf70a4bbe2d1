# Bug 421: `fermi_sea` mixed distinct levels beside a strong bond

- **Found by:** A model tester.
- **Symptom:** With one bond factor of 1e12, a density elsewhere was 0.5 for 0.854.
- **Cause:** The fix of bug 86 left degeneracy and convergence relative to the largest hopping.
- **Fix:** A level's tolerance is relative to the hopping of its own sites, and the diagonalization converges relative
  to the weakest site.
- **Tests:** `test_fermi_sea_beside_a_strong_bond`.
- **Regression:** A second model tester found that this split exactly degenerate levels, since rotations spread a strong
  bond's rounding errors. Large elements are now eliminated first (`physics/fermi_sea_splits_degenerate_level.py`).
