# Bug 179: a list of pandas rows was read by position

- **Found by:** A model tester.
- **Symptom:** 0.622 for 0.995, also in `Objective`.
- **Cause:** Only the outer object was tested for labels.
- **Fix:** Each element is.
- **Tests:** `tests/faults/connectors/pandas_rows_read_by_position.py`.
