# Bug 1682: a term budget met its tolerance falsely for a distant correlation from singlets

- **Found by:** A model tester of the fix of [bug 1521](bug-1521-budget-bar-in-entangled-state.md). 0.8.0 has it too.
- **Symptom:** On an XXZ ring of 14 spins with singlets on its even bonds, X0 X7 erred by 0.155 with a bar of 0.071, and the tolerance of 0.11 was met.
  Neighbors missed too: 9 of 28 random jobs, by up to 3.7 bars.
- **Cause (read):** That value comes from long strings, which all budgets lose. Only fermions had a limit on the observable in such states
  ([bug 1062](bug-1062-quartic-observable-in-prepared-state.md)).
- **Fix:** Spins have the same one: in a state with pairs, `accuracy` uses budgets only if each term acts on one qubit.
- **Cost:** Those jobs trust fewer steps.
- **Not searched:** Single spins at these anisotropies, and fermion pairs.
- **Test:** `tests/local/test_singlet_correlation_bars.py`.
