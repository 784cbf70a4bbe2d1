# Bug 85: next-nearest bonds were missing or doubled on thin lattices

- **Found by:** A model tester.
- **Symptom:** 0 bonds for 4 on a line, and two bonds on each pair of a ring of 3.
- **Cause:** Only square chains had the line's shifts, and the nearest pairs were not excluded.
- **Fix:** Every lattice kind has them, and the nearest pairs are excluded.
- **Tests:** `tests/faults/connectors/next_nearest_bonds_wrong_on_thin_lattices.py`,
  `tests/faults/physics/next_neighbors_ignored_on_single_line.py`, `tests/input/test_edge_cases.py`.
