# Bug 98: Python's `Result` lacked documented attributes

- **Found by:** A model tester.
- **State:** Fixed.
- **Symptom:** Documented fields were only in `Result.document`, and `estimate(pilot_terms=1e6)` was rejected.
- **Cause:** `Result` and its points list their attributes one by one, and lacked several.
- **Fix:** `Result` gained `format_version`, `arithmetic_version`, `recomputed_from_arithmetic_version`, `id` and
  `time_step`, and a point `corrections` and `finished`. [Bug 88](bug-88-octal-integers.md) covers `1e6`.
- **Tests:** `tests/faults/install/python_result_lacks_documented_fields.py`.
