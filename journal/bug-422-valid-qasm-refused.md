# Bug 422: valid OpenQASM 3 was refused

- **Found by:** A model tester.
- **Symptom:** `a[:, 1]` was a syntax error, and 51 nested loops exceeded "the limit of 100".
- **Cause:** A comma did not end a range, and a statement and its braces each counted as a level.
- **Fix:** Both are corrected in the parser. The error for an angle above 1e15, which lacked the file, now names it.
- **Tests:** `tests/input/test_classical_statements.py` and `test_error_for_a_large_angle_names_the_file`.
