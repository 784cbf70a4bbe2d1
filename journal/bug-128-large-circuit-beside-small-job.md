# Bug 128: a large circuit was refused because a small job shared its worker

- **Found by:** A model tester.
- **Symptom:** One try, and a message that contradicted itself.
- **Cause:** A compilation that failed above 85% of the worker's memory counted as too large, whatever else ran.
- **Fix:** Beside other attempts, only one that exceeds the whole worker does. Others restart with more memory.
- **Tests:** `tests/faults/capacity/large_circuit_refused_beside_small_job.py`, which also passes on 0.3.0.
