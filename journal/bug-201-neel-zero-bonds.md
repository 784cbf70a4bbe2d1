# Bug 201: `"neel"` changed when a bond's factor was 0

- **Found by:** A model tester.
- **Symptom:** A rung correlation of +0.24 at the factor 0, and -0.24 at 1e-9.
- **Cause:** The fix of bug 180 dropped such bonds. It also took X Z X among spins for a hop.
- **Fix:** They count, unless they frustrate a graph that is connected without them. X Z X is a hop only beside its
  partner with Y.
- **Tests:** `tests/faults/physics/neel_state_changes_at_zero_bond_factor.py`.
