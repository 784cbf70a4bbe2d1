# Bug 420: a large integer power multiplied the rounding error of pi

- **Found by:** A model tester.
- **Symptom:** `pow(2**46) @ x` gave Y = 8.6e-3 for 0.
- **Cause:** The angles of commuting rotations were multiplied by the whole exponent.
- **Fix:** For a multiple of pi / 1024, the exponent is first reduced modulo 4,096. Other angles have no exact period in
  floating point.
- **Tests:** `tests/input/test_classical_statements.py`.
- **Second tester:** The first version's exact comparison missed 11 pi / 16, and held for every angle above 1.4e13. It now
  allows for rounding, up to an angle of 1e6.
