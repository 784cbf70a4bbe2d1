# Bug 102: nine OpenQASM requests blocked all submissions

- **Found by:** A model tester.
- **Symptom:** Other users got status 503 for minutes.
- **Cause:** The copies of an untyped loop variable and the names of input elements were not counted, and nothing
  limited a parse's time or a user's share.
- **Fix:** Both are counted. A parse has a deadline of 5 minutes and stops when its client has gone, through the heap
  meter's allocation hook. A user gets three quarters of each memory gate, and users take turns with its oversize task.
- **Tests:** `tests/faults/connectors/qasm_loop_copies_evade_operation_limit.py`, `MemoryGateTest`.
- **Cost:** One user has six parses or four exports at a time, instead of nine or seven.
