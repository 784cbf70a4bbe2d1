# Bug 333: a ring-exchange quench met its tolerance and was 4.7 bars off

- **Found by:** A model tester.
- **Symptom:** With 60 repetitions of 0.003 radians on each plaquette of a 4x4 Neel state, 28 of 60 trusted values
  missed their bars. Random ring-exchange jobs missed 14 of 2,836 values, by at most 1.54 bars.
- **Cause:** The paths of a value end with its repetition, and a four-qubit exchange has no mean field. So neither the
  correction nor the unseen error had the value that later repetitions give a truncated branch.
- **Fix:** With several repetitions, the qubits of a rotation on over 3 qubits are hubs. Gates that are long only
  through the Jordan-Wigner transformation do not count. The script's largest error is now 0.75 bars.
- **Tests:** `tests/faults/physics/ring_exchange_value_exceeds_bar.py`.
- **Cost:** Such circuits get wider bars. The script takes 22 processor seconds instead of 2, and with its 5,000 terms
  the second job meets the tolerance for 40 of 60 repetitions.
