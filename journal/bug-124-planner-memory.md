# Bug 124: the planner's memory caused refusals

- **Found by:** A model tester.
- **Symptom:** Jobs that fit were refused on rank 0, and not every time.
- **Cause:** The planner's samples were not charged, and its failure counted as the step's.
- **Fix:** 0.3.0 charges them and falls back to the present map. The fallback of bug 123 covers what else a spread run
  needs.
- **Tests:** `tests/faults/capacity/planner_memory_causes_refusal.py`,
  `tests/faults/capacity/memory_refusal_is_not_repeatable.py`,
  `tests/faults/history/spread_job_refused_on_first_member.py`.
