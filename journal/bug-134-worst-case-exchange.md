# Bug 134: the worst-case exchange needed more memory than in 313fcf2

- **Found by:** A model tester.
- **Symptom:** Refused at 59 MiB.
- **Cause:** Not analysed.
- **Fix:** None beyond 0.3.0, whose test in `tests/cluster/test_memory_limit.py` has a limit of 50 MiB.
- **Tests:** `tests/faults/capacity/worst_case_exchange_needs_more_memory.py`.
