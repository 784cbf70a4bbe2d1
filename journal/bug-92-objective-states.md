# Bug 92: `Objective` ignored further states of a spin model

- **Found by:** A model tester.
- **Symptom:** Only the first state was optimized, and a site map raised `ValueError`.
- **Cause:** Only `occupations` was counted, and observables before their expansion.
- **Fix:** Both fields are counted, and the result must have one point.
- **Tests:** `tests/faults/physics/objective_ignores_further_states_of_spin_model.py`.
