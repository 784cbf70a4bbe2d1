# Bug 174: `repeat` dropped the measurements between repetitions

- **Found by:** A model tester.
- **Symptom:** -1 for 0.605.
- **Cause:** A program's last measurements counted as final.
- **Fix:** They are refused with `repeat` above 1, as in the circuit written out.
- **Tests:** `tests/faults/connectors/repeat_drops_mid_circuit_measurements.py`.
