# Bug 1150: of two long budget jobs that do not fit together, the later one can lose its time slices

**Open.** No fix has been tried.

- **Found by:** A model tester.
- **Symptom:** With `max_terms` 4.5e5 on two workers of 128 MiB, the later job's turns ended after 4 to 12 s instead of 60. After
  265 s the jobs were at layers 4,155 and 20.
- **Cause:** `shrink_run` takes a worker from a run within its slice, since its estimate says that one suffices. The run then
  lacks memory, and the earlier job has claimed the other worker. Nothing remembers the failed size.
- **Left to try:** Shrink no run within its slice, and keep the least worker count of a run that has lacked memory.
- **Test:** `later_job_loses_its_time_slices.py`, a slow expected failure.
