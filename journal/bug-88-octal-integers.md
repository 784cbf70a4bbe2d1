# Bug 88: integers with a leading zero were octal

- **Found by:** A model tester.
- **Symptom:** `--point 010` exported point 8.
- **Cause:** CLI11 converts with base 0.
- **Fix:** Every integer option of every subcommand gets a transform that reads a decimal number, also `1e6` as in job
  files (the rest of bug 98). Empty text, hexadecimal, overflow and NaN are refused.
- **Tests:** `tests/faults/clients/leading_zero_integer_is_octal.py`,
  `tests/faults/install/python_result_lacks_documented_fields.py`, `tests/local/test_command_line.py`.
