# Bug 115: a large job starved behind short jobs with a priority

- **Found by:** A model tester.
- **Symptom:** 39 suspensions and no step in 60 s. The script passed on 0.3.0, but the rule was unchanged.
- **Cause:** A run could be suspended again before its restore had ended.
- **Fix:** After an eviction, the next attempt is spared until it has completed a step and computed for twice its start
  time.
- **Tests:** `tests/faults/capacity/large_job_starves_behind_priorities.py`,
  `PlanTest.ALargeRunEndsAlthoughJobsWithAPriorityArriveFasterThanItRestores`.
- **Cost:** A job with a priority can wait for three restore times and a step.
