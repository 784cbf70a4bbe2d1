# Bug 333 (open): a ring-exchange quench meets its tolerance and is 4.7 bars off

- **Found by:** A model tester.
- **Symptom:** With 60 repetitions of 0.003 radians on each plaquette of a 4x4 Neel state, 28 of 60 trusted values
  missed their bars. Random ring-exchange jobs missed 14 of 2,836 values, by at most 1.54 bars.
- **Cause:** The paths of a value end with its repetition, and a four-qubit exchange has no mean field. So neither the
  correction nor the unseen error has the value that later repetitions give a truncated branch.
- **Tests:** `tests/faults/physics/ring_exchange_value_exceeds_bar.py`, an expected failure.
