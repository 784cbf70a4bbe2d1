# Bug 1211: labels in an xarray object's auxiliary coordinate were ignored

- **Found by:** A model tester of the fix of bug 1034.
- **Symptom:** A point with the dimension `index` and the parameters' names in the coordinate `name` gave 0.030 for -0.491.
- **Cause:** Only the coordinate with the dimension's name counted as labels, so the point was read by position.
- **Fix:** Any coordinate along the dimension that has a parameter's name supplies the labels.
- **Tests:** Two cases of `test_labelled_points_are_read_by_label`.
- **Cost:** None measured.
