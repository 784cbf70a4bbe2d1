# Bug 175: the terminal's table showed small values as 0

- **Found by:** A model tester.
- **Symptom:** 4e-21 was 0.0000000000.
- **Cause:** Ten fixed decimals.
- **Fix:** Magnitudes below 1e-4 or from 1e7 are in scientific notation. Each cell decides for itself, since a column of
  derivatives has several units.
- **Tests:** `tests/faults/clients/terminal_table_prints_small_values_as_zero.py`.
