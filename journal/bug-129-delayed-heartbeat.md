# Bug 129: a delayed heartbeat made a shared worker count as exclusive

- **Found by:** A model tester.
- **Symptom:** A job was refused because another one had filled its worker.
- **Cause:** The leader inferred exclusive use from a fixed 3 s.
- **Fix:** Since 0.3.0 each member reports it with the failure.
- **Tests:** `tests/faults/capacity/delayed_heartbeat_causes_refusal.py`,
  `CapacityTest.RefusesOnlyIfEveryMemberReportsAnExclusiveWorker`.
