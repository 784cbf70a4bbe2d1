# Bug 123: a job that fits one worker was refused on three

- **Found by:** A model tester.
- **Symptom:** Refused on 3 x 140 MiB, and in 0.3.0 still on two or three workers of 72 to 80 MiB.
- **Cause:** Spreading turned streamed rounds off, which 0.3.0 had fixed. But a spread run also needs memory for
  messages and plans, and one worker was never tried.
- **Fix:** Before a refusal for memory, a spread run whose terms may fit the largest worker is tried there once, also
  with `resources.workers`.
- **Tests:** `tests/faults/capacity/spreading_causes_refusal.py`,
  `CapacityTest.ASpreadRunThatMayFitOneWorkerIsTriedThereBeforeARefusal`.
- **Cost:** Such a refusal takes one more attempt.
