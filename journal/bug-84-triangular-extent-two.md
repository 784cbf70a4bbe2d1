# Bug 84: a periodic triangular extent of 2 lacked bonds

- **Found by:** A model tester.
- **Symptom:** 9 bonds for 11.
- **Cause:** Extents of 2 never wrapped, although the diagonal joins a new pair.
- **Fix:** They wrap, and repeated pairs are dropped. Stored operators of earlier arithmetics are read with their bonds.
- **Tests:** `tests/faults/physics/triangular_periodic_extent_two_omits_bonds.py`, `tests/input/test_edge_cases.py`.
