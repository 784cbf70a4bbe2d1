# Bug 207: `submit` refused a large gradient job with an initial reset

- **Found by:** A model tester.
- **Symptom:** Exit code 2 for a job that `run` computes.
- **Cause:** The validation of bug 139 read the gates again after the resets had been removed.
- **Fix:** The second reading removes them too.
- **Tests:** `tests/faults/clients/submit_refuses_initial_reset_of_large_circuit.py`.
