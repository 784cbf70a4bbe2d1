# Bug 423: an annotated gate with only a matrix became the standard gate of its name

- **Found by:** A model tester.
- **Symptom:** A controlled user gate named `iswap` gave 0.5 for -0.5, and one with another name was refused. The
  Estimator also raised `TypeError` for a wide annotated matrix with a parameter.
- **Cause:** The fix of bug 80 renamed only gates with a definition.
- **Fix:** Such a gate counts as a matrix, and takes the path of bug 377.
- **Tests:** `test_annotated_gate_that_has_only_a_matrix` and
  `test_estimator_binds_the_parameter_of_a_wide_annotated_matrix`.
- **Regression:** The first version took a `PermutationGate` for such a matrix. The test of bug 78 and a second model
  tester both found that.
- **Remainder:** That tester also found gates that define only `to_matrix`. They count as matrices too, and an opaque gate
  with a standard name is refused.
