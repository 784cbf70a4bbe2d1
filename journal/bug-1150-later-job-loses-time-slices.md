# Bug 1150: of two long budget jobs that do not fit together, the later one can lose its time slices

- **Found by:** A model tester.
- **Symptom:** With `max_terms` 4.5e5 on two workers of 128 MiB, the later job's turns ended after 4 to 12 s instead of 60. After
  265 s the jobs were at layers 4,155 and 20.
- **Cause:** `shrink_run` takes a worker from a run within its slice, since its estimate says that one suffices. The run then
  lacks memory, and the earlier job has claimed the other worker. Nothing remembers the failed size.
- **Fix:** No run is shrunk within its slice. A run whose next step has exceeded a member's memory keeps the memory of
  those members (`ActiveRun::outgrown_bytes`), and is neither shrunk to that size nor started on it again. The second
  half matters too: the script's jobs also began their turns on one worker, and then waited for each other's memory.
- **Tests:** `ResizingTest.ARunDoesNotReturnToWorkersThatItHasOutgrown`; `later_job_loses_its_time_slices.py`, which is slow.
- **Cost:** A run whose estimate for one step was too high keeps a worker that it does not need.
