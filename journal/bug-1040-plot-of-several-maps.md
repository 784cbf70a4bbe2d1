# Bug 1040: `plot_map` silently drew the first of several maps

- **Found by:** A model tester.
- **Cause:** Without `name`, it took the map with the most rows.
- **Fix:** It requires `name` if several maps have the most sites, and lists them.
- **Tests:** `test_plot_of_several_maps_requires_a_name`.
- **Cost:** Such a call now raises.
