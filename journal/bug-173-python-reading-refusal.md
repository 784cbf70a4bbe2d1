# Bug 173: Python lost the refusal of a job that cannot be read

- **Found by:** A model tester.
- **Symptom:** "the output of paulimesh is not JSON", or `JSONDecodeError`.
- **Cause:** Exit code 3 was assumed to come with a result.
- **Fix:** It raises `CapacityExceededError` with the message, and `result` None.
- **Tests:** `tests/faults/clients/python_loses_memory_refusal_at_reading.py`.
