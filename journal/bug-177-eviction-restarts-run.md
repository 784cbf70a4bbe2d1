# Bug 177: a cache eviction on one worker restarted a spread run

- **Found by:** A model tester.
- **Symptom:** "an announcement names a link that does not exist", after another job had briefly filled one member.
- **Cause:** Whether a round group keeps its links followed from the count of cached groups, which an eviction lowered
  on one worker.
- **Fix:** The count includes evicted groups.
- **Tests:** `tests/faults/capacity/evicted_groups_restart_spread_run.py`.
