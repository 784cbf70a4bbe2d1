# Bug 143: `drain --wait` failed at a change of leader

- **Found by:** A model tester.
- **Symptom:** "worker is down", although it was draining.
- **Cause:** A new leader lists workers as down until they register.
- **Fix:** The wait outlasts outages, and fails only when one leader has listed the worker as down for `--timeout`, at
  least 10 s.
- **Tests:** `tests/faults/operations/drain_wait_fails_at_leader_change.py`.
