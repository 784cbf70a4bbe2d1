# Bug 170: the map of a chain was blank

- **Found by:** A model tester.
- **Symptom:** No cell was drawn.
- **Cause:** Cell centers give a single row the extent 0.
- **Fix:** The plot passes the cell edges.
- **Tests:** `tests/faults/physics/map_plot_of_chain_is_blank.py`.
