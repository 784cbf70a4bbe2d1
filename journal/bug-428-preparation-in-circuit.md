# Bug 428: the manual omitted two cases in which `prepare` is part of the circuit

- **Found by:** Two model testers.
- **Symptom:** A second state of 11 qubits moved `prepare` into the circuit and the export. A gradient job's local
  export included a `prepare` with parameters, although the command runs without the gradient.
- **Cause:** The states exceeded their documented limits, which the section on `prepare` and the error for several
  repetitions did not mention. The export is the operator that the gradient job's result describes, as in 34befef.
- **Fix:** The manual and that error state both cases. No value changes, and the truncation is reported. Omitting the
  preparation from that export was tried and undone, since the export would then differ from the result.
  Bug 473 has since made the first case exact.
- **Tests:** `test_exported_operator_includes_an_initial_reset` covers the export.
