# Bug 90: `plot_map` mixed parameter points

- **Found by:** A model tester.
- **Symptom:** Cells of U = 0 and U = 8 in one map.
- **Cause:** Missing values were dropped before the first row of each site was taken.
- **Fix:** The parameter point and the cutoff are selected first, and the title names the parameters.
- **Tests:** `tests/faults/physics/map_plot_mixes_parameter_points.py`.
