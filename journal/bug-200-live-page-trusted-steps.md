# Bug 200: the live page claimed the tolerance for steps that were never computed

- **Found by:** A model tester.
- **Symptom:** "within 0.0001 for 29 repetitions" beside one untrusted value.
- **Cause:** The fix of bug 169 took the step before the first untrusted output step as trusted.
- **Fix:** It takes the last trusted output step.
- **Tests:** `tests/faults/clients/live_page_claims_tolerance_for_uncomputed_steps.py`.
