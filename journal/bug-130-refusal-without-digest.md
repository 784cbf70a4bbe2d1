# Bug 130: a memory refusal had no digest

- **Found by:** A model tester.
- **Symptom:** `operator_digest` was null, although the layer was saved.
- **Cause:** The replay's restore failed as in bug 122.
- **Fix:** That of bug 122. A second replay starts from layer 0. A failure before the restore reports the checkpoint's
  layer.
- **Tests:** `tests/faults/capacity/refusal_without_operator.py`.
