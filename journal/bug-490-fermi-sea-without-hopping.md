# Bug 490: a Fermi sea without hopping was refused

- **Found by:** A model tester.
- **Symptom:** With `"hopping": 0`, the message said that the hopping must have no parameters.
- **Cause:** The reader took a model without hopping bonds for one that is not a Hubbard model.
- **Fix:** It tests the potentials, which every Hubbard model has. The particles fill the lowest ones.
- **Tests:** `test_fermi_sea_without_hopping_fills_the_lowest_potentials`.
