# Bug 312 (open): near the memory limit, a refusal on one worker varies between runs

- **Found by:** A model, in a failure of the slow `night_jobs_near_memory_need.py`: its quench succeeded on one worker of
  44 MiB, and was then refused with that size after layer 275, with "the process has reached its memory limit".
- **Symptom:** It needs no fault. On new clusters of one worker with one thread, the job succeeded in 10 of 16 runs with
  44 MiB. With 43 MiB all 16 were refused, after layers from 290 to 385. With 64 MiB all 8 succeeded.
- **Cause:** Not established. Both the check of the resident memory and the budget of counted bytes refuse at varying
  layers. No fix was tried.
- **Test:** `tests/faults/capacity/memory_refusal_varies_between_runs.py`, an expected failure.
  `night_jobs_near_memory_need.py` is unchanged. It takes one success as proof that a size suffices, so it can fail
  while this bug is open.
