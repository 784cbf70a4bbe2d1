# Bug 91: `plot_values` drew output steps at the wrong time

- **Found by:** A model tester.
- **Symptom:** Times 0.2 and 0.4 were drawn at repetition 1.
- **Cause:** The axis counted a point's values.
- **Fix:** It uses the step labels of the data frame. Bug 169 has the terminal's table.
- **Tests:** `tests/faults/physics/values_plot_has_wrong_times_for_output_steps.py`.
