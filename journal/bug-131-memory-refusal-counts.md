# Bug 131: a memory refusal's counts were false

- **Found by:** A model tester.
- **Symptom:** `required_count` exceeded the job's peak, and `capacity` was below counts that the run had stored. If the
  circuit, its tables or the result did not fit, both were bytes.
- **Cause:** Both came from the table's bitmaps, which mark whole chunks while terms are streamed, and the former was
  the latter plus 1. Failures outside a step copied the amounts of the memory budget.
- **Fix:** `required_count` is a count that the step has reached. `capacity` is the most terms with which the worker has
  completed a scaling pass. All counts are that worker's terms, and bytes are in the message.
- **Tests:** `tests/faults/capacity/memory_refusal_has_false_counts.py`,
  `tests/faults/capacity/circuit_refusal_counts_bytes.py`.
- **Cost:** Where buffers or longer keys fill the memory, `required_count` can be at most `capacity`. A circuit that does
  not fit has the counts 0.
