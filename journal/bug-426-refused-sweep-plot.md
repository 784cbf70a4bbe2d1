# Bug 426: `plot_sweep` did not mark a sweep that was refused at all points

- **Found by:** A model tester.
- **Symptom:** It drew step 1 of 10 as the last value.
- **Cause:** It compared each point with the longest one.
- **Fix:** It also marks each point that is not `finished`.
- **Tests:** `test_sweep_marks_points_that_were_all_refused_at_one_step`.
