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

In 45 random ring-exchange jobs of the tester's harness, the largest error is now 0.82 bars; 15 more timed out. Six of the
calibration's families were rerun, and two changed. `plaquettes` keeps its 1,120 trusted steps, and takes 58 processor
seconds instead of 8. `random_hamiltonian` keeps 148 of 170. Their median bars are 4 and 9 times as far above the errors.
