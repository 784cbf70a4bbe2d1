# Bug 1504: with many initial states, the switch to the layer rule needs more memory than single gates

**Open.** No fix has been tried.

- **Found by:** A model tester of the fix of [bug 1501](bug-1501-state-values-exceed-memory.md).
- **Symptom:** 5,000 states are refused at the switch with 130 MiB, and 20,000 with 220 MiB, where single gates fit. With one state, both fit 120 MiB.
- **Cause (read):** Both engines' evaluators exist during the switch.
- **Left to try:** Release that of single gates first.
- **Test:** `switch_of_many_states_exceeds_memory.py`, a slow expected failure.
