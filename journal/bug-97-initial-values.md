# Bug 97: `initial_values` was absent for some product states

- **Found by:** A model tester.
- **Symptom:** No field for `bloch` and `densities`.
- **Cause:** All prepared states were excluded.
- **Fix:** Prepared product states evaluate the observable.
- **Tests:** `tests/faults/physics/initial_values_absent_for_bloch_states.py`.
