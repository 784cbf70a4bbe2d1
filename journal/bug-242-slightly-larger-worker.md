# Bug 242: a circuit that fits the largest worker was refused on a slightly smaller one

- **Found by:** A model tester.
- **Symptom:** On workers of 260, 260 and 300 MiB, a circuit of about 270 MiB was refused after one try.
- **Cause:** A worker counted as larger only if 85% of its memory exceeded all of the failed worker's.
- **Fix:** Any worker with more memory counts.
- **Tests:** `tests/faults/capacity/slightly_larger_worker_is_not_tried.py`.
- **Cost:** A circuit that fits nowhere can be compiled once for each size of worker, and waits for a larger worker that
  is down, however small the difference.
