# Bug 306 (open): the response to an initial rotation is 18 bars off

- **Found by:** A model tester.
- **Symptom:** The derivative for ry(t) at t = 0, before 100 bonds, meets its tolerance with 0.7975 ± 0.0043 for 0.7174.
- **Cause:** The bonds' branches are truncated before the propagation reaches the parameter's gate, so they have no
  tangent yet.
- **Tests:** `tests/faults/physics/response_to_initial_rotation_exceeds_bar.py`, an expected failure.
