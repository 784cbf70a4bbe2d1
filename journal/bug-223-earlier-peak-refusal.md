# Bug 223: a job is refused at a step that fits its worker (open)

- **Found by:** A model tester.
- **Symptom:** After a peak of 2.9e6 stored terms, a step of 1.6e6 is refused. A plain `resume` passes it.
- **Cause:** Not known. Memory of the earlier peak is suspected to stay allocated.
- **Fix:** None was tried.
- **Tests:** `tests/faults/capacity/earlier_peak_causes_refusal.py`.
