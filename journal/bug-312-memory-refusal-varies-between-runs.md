# Bug 312 (open): near the memory limit, a refusal on one worker varies between runs

- **Found by:** A model, in a failure of the slow `night_jobs_near_memory_need.py`: its quench succeeded on one worker of
  44 MiB, and was then refused with that size after layer 275, with "the process has reached its memory limit".
- **Symptom:** It needs no fault. Most of the variation was bug 350. With that fixed, on one worker with one thread, the
  job was refused in all 8 runs with 43 MiB, in 1 of 8 with 43.03 MiB, and in none of 8 with 43.06 or 44 MiB. More threads
  were not measured.
- **Cause:** The engine sizes its index, its lookahead and its caches by the free bytes of the budget. Those differ
  slightly between runs, as the allocator rounds metered allocations differently, and the required bytes at one layer then
  differed by up to 1%. Retries also start from checkpoints whose layers depend on time.
- **Tried:** A mode of least memory for a last retry, in which the budget reports no free bytes. It lowered the job's need
  to between 42.8 and 42.9 MiB, and six runs at each of four sizes agreed in their outcome. But the refused layer still
  varied, and with 42.8 MiB it was 325, while 42.6 MiB reached 385. So the need of a step in that mode still depends on the
  run's history, and is no lower bound for other schedules. It was not kept.
- **Measured for 0.9.0:** The retries cause the variation, not the allocator. In five runs with 43.09 MiB, the first attempt
  always failed after layer 365, and its required bytes differed by at most 48. The second attempt failed after layer 280,
  325, 325, 355 or 360, and two of the five jobs then succeeded in a later attempt. `run` has no retry, and its refusals of
  a larger job were equal to the byte in five runs with one thread. So a repeatable verdict on one thread needs retries
  whose saves do not depend on time. That was not built; it may cost a recomputation from layer 0 before each refusal.
- **Test:** `tests/faults/capacity/memory_refusal_varies_between_runs.py`, an expected failure.
  `night_jobs_near_memory_need.py` is unchanged. It takes one success as proof that a size suffices, so it can fail
  if one of its sizes is that close to a job's need.
