# Bug 1034: labelled data was read by position

- **Found by:** A model tester.
- **Symptom:** `objective(frame.head(1))` gave -0.044 for 0.305. The builders also ignored the labels of xarray objects,
  named tuples and transposed data frames, and `momenta` those of a data frame.
- **Cause:** Bug 179 covered two pandas types in one caller.
- **Fix:** `labelled_data.py` finds the labelled axis for all callers, and refuses duplicate labels.
- **Tests:** `test_labelled_points_are_read_by_label`, `test_labelled_momenta_are_read_by_label`.
- **Cost:** None measured. Polars and Arrow tables have no test in CI, which lacks these libraries.
