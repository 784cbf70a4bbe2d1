# Bug 1680: one mixed qubit disables the allowance for a graph state

- **Found by** a model tester who tried to break the fix of [bug 1522](bug-1522-cutoff-bar-in-graph-state.md).
- **Symptom.** With an idle qubit in the state `m`, a circuit that creates a graph state gives 0 ± 0.026 for 0.128, and the tolerance of 0.1 is reported as met.
- **Cause.** The reference's impurity was ignored for any mixture of 0s and 1s, even where the circuit's Clifford gates had caused it.
- **Fix.** Only the mixture's own impurity is discounted. No Clifford gate changes that, so the rest is the correlation that the reference lacks.
- **Test.** `test_bar_covers_the_signal_of_a_graph_state_beside_a_mixed_qubit` in `tests/local/test_unobserved_values.py`.
- **Cost.** That of bug 1522, now also for such mixtures.
