# Bug 1144: without a second worker, a sweep with `keep_operator` held unsaved results without a bound

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** While no second machine took copies, the sweep started all 2,000 points, and the leader held their results.
- **Cause:** The limit of 32 MiB of unsaved results did not count the outcomes that wait for a copy of their operator.
- **Fix:** `count_unsaved_bytes` adds those runs: their state, and both copies of their result. It sums them when the
  scheduler asks for a new run, so no counter has to follow the four places that set or reset such an outcome. The
  workers' reports are bounded too (bug 1130).
- **Tests:** `RunOutcomesTest.NoRunStartsWhileTooManyOutcomesWaitForACopy`, and the slow
  `kept_sweep_without_second_machine.py`.
- **Cost:** At the limit, such a sweep starts no point until operators are copied.
