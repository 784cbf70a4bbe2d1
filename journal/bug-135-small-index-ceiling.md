# Bug 135: a small index ceiling refused a job that was never spread

- **Found by:** A model tester.
- **Symptom:** All terms were on one of four workers.
- **Cause:** The size up to which orbit rounds stay on one worker ignored the ceiling.
- **Fix:** It is at most 1/32 of the members' lowest ceiling.
- **Tests:** `tests/faults/install/small_index_ceiling_refuses_unspread_job.py`.
