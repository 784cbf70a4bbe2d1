# Bug 87: a root of a large power took the wrong branch

- **Found by:** A model tester.
- **Symptom:** `pow(0.5) @ pow(1001) @ z` was `sdg`.
- **Cause:** The tolerance at the branch cut was below the rounding error of 1001 pi.
- **Fix:** It grows with the sum of the unreduced angles.
- **Tests:** `tests/faults/connectors/fractional_power_of_integer_power_has_wrong_branch.py`,
  `tests/input/test_edge_cases.py`.
