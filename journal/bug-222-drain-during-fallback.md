# Bug 222: a drain during the try on one worker refuses a job (open)

- **Found by:** A model tester.
- **Symptom:** After `drain` and `undrain` of the largest worker, a job that fits it is refused.
- **Cause:** The try on one worker of bug 123 is made once, and counts as failed if that worker leaves meanwhile.
- **Fix:** None was tried.
- **Tests:** `tests/faults/capacity/drain_during_fallback_causes_refusal.py`.
