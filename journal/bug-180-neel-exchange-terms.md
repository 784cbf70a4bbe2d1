# Bug 180: `"neel"` ignored exchange and density terms

- **Found by:** A model tester.
- **Symptom:** An energy of -0.5 for -2.5.
- **Cause:** The fix of bug 171 took only terms with two X or Y factors as bonds.
- **Fix:** Any term on two sites counts, and diagonal ones join what the others leave unconnected. Bonds of factor 0 do
  not count, and a frustrated list of bonds is a chain only if its consecutive bonds are the strongest.
- **Tests:** `tests/faults/physics/neel_state_ignores_exchange_terms.py`.
