# Bug 379: a compound assignment evaluated its subscripts twice

- **Found by:** A model tester.
- **Symptom:** `b[next(counter)] += 1.0` called `next` twice, and gave -0.129 for 0.454.
- **Cause:** The parser read the target again as the left operand.
- **Fix:** The operand copies the subscripts' values from the stack. Stored jobs before arithmetic 7 are read as before.
- **Tests:** `tests/input/test_classical_statements.py`.
