# Bug 1300: a gradient truncates a preparation whose shifted states have no efficient form

**Open.**

- **Found by:** A model developer, as the remainder of [bug 248](bug-248-gradient-changes-limited-value.md).
- **Symptom:** With `max_weight` 1, `gradient` changes a value from 0.479 to 0 if a quarter turn of one of the preparation's angles joins 12 qubits in a cluster.
- **Cause:** A gradient needs the states with each such angle shifted by pi/2. If one has no efficient form, or together they exceed 64 MiB or 2e9 operations,
  the preparation becomes part of the circuit, although the point's own states are exact.
- **Left to try:** Evaluate the shifted states in batches, which removes the limit on their bytes. For a state without an efficient form, take the value from the exact
  states, and only that derivative from a propagation through the preparation.
- **Test:** `test_gradient_changes_no_value_if_a_shifted_state_has_no_efficient_form`, an expected failure.
