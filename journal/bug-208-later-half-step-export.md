# Bug 208: only the first refused half-step run could be exported

- **Found by:** A model tester.
- **Symptom:** "has no operator for point 1".
- **Cause:** The export selected the half-step run only for the point of the error.
- **Fix:** It does so for every point without an operator of its own. Bug 233 completed that.
- **Tests:** `tests/faults/storage/later_refused_trotter_run_has_no_operator.py`.
