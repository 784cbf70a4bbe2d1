# Bug 428: a gradient job's local export included its preparation

- **Found by:** A model tester, by reading.
- **Symptom:** With a `prepare` that has parameters and one point, the export differed from that of the job without
  `gradient`. A second tester found that states beyond their documented limits also move `prepare` into the circuit,
  which the manual's section and the error for several repetitions did not say.
- **Cause:** The reader took the parameters as varying, although the export runs without the gradient.
- **Fix:** An export ignores `gradient` there too. The section and the error name the limits, which are unchanged.
- **Tests:** `test_export_omits_a_preparation_with_one_parameter_point`.
