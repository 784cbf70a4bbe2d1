# Bug 131: a memory refusal's counts were false

- **Found by:** A model tester.
- **Symptom:** `required_count` exceeded the job's peak, and `capacity` was below counts that the run had stored.
- **Cause:** Both came from the table's bitmaps, which mark whole chunks while terms are streamed, and the former was
  the latter plus 1.
- **Fix:** `required_count` is a count that the step has reached. `capacity` is the most terms with which the worker has
  completed a scaling pass.
- **Tests:** `tests/faults/capacity/memory_refusal_has_false_counts.py`.
- **Cost:** Where buffers or longer keys fill the memory, `required_count` can be at most `capacity`. Refusals for
  tables or results give bytes, which the manual now says.
- **Open:** `tests/faults/capacity/circuit_refusal_counts_bytes.py` shows those bytes.
