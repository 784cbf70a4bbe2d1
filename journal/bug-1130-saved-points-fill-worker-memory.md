# Bug 1130: workers keep a sweep's later results outside any budget while its first point runs

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A sweep that fits either of two workers is refused for memory after one of them is lost and forgotten. Until
  the first point is finished, the other worker keeps the results of all later points, although those are durable, and no
  budget counts them. The first point then restarts on that worker.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: the job is refused with 1039721 terms; error: {'capacity': 0,
  'code': 'capacity_exceeded', 'kind': 'memory', 'layer': 402, 'message': 'a worker cannot restore its part of the operator
  at layer 402, of which it has taken 0 terms: the process has reached its memory limit', 'partition': 0, 'point': 0,
  'required_count': 0, 't
- **Test:** `slow_first_point_is_refused.py`, `saved_points_fill_worker_memory.py`, a slow expected failure.
