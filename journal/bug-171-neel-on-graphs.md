# Bug 171: `"neel"` on listed bonds was a stripe state

- **Found by:** A model tester.
- **Symptom:** A 2x4 Heisenberg energy of -0.44 for -2.49.
- **Cause:** Sites without coordinates alternated by index.
- **Fix:** The graph of the bonds or two-site terms is two-colored. A graph that is not bipartite alternates by index
  only if it joins all consecutive sites, and is otherwise refused as ambiguous.
  `test_ising_model_on_listed_bonds_with_a_ramp` has such a graph, and now lists the same state.
- **Tests:** `tests/faults/physics/neel_state_of_listed_bonds_is_striped.py`, `tests/input/test_edge_cases.py`.
