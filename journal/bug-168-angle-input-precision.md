# Bug 168: `input angle[16]` was computed in half precision

- **Found by:** A model tester.
- **Symptom:** 0.03318 for 0.03172.
- **Cause:** The input is a double that carries the angle's width, which arithmetic took for a float's.
- **Fix:** A flag keeps the two apart.
- **Tests:** `tests/faults/connectors/angle_input_rounded_to_half_precision.py`.
