# Bug 224: a refusal after the try on one worker has no operator (open)

- **Found by:** A model tester.
- **Symptom:** No digest and no export, although one worker has held that operator.
- **Cause:** If the try of bug 123 fails at a later step, all further attempts are spread again, also the replays.
- **Fix:** None was tried.
- **Tests:** `tests/faults/capacity/refusal_after_fallback_has_no_operator.py`.
