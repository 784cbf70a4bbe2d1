# Bug 1140: shares by speed ignore the index ceiling, so a job that fits is refused

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A job that fits its workers is refused for the index ceiling because one of them is slow. The members move
  terms off the slow worker until the others exceed the ceiling, and the leader takes that for a failure with all resources.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: refused {'capacity': 75000, 'code': 'capacity_exceeded',
  'kind': 'index_ceiling', 'layer': 54, 'message': 'the step after layer 54 would grow worker 0 from 81920 to at least 81920
  terms, and its capacity is 75000: 81920 terms are required and the index ceiling is 75000 terms', 'partition': 0, 'point':
  0, 'required_count':
- **Test:** `slow_worker_causes_index_ceiling_refusal.py`, a slow expected failure.
