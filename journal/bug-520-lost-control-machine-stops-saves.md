# Bug 520: the loss of a control machine stopped saves

- **Found by:** A model tester's stress test of 0.6.0: layer 1,140 with saved layer 150.
- **Cause:** The fix of bug 194 kept the previous term's saved layer until every etcd member had voted. Saves then needed
  space for three layers, and the manual asks for two.
- **Fix:** [Tombstones](tombstones.md) replace that retention.
- **Tests:** `tests/faults/storage/lost_control_machine_stops_saves.py`. With 0.6.0 it ends at layer 1,872 with saved layer 48.
