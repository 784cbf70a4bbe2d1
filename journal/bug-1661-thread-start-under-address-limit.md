# Bug 1661: under `ulimit -v`, a failed thread start paused or ended a job

- **Found by:** A model tester of the fix of [bug 1137](bug-1137-address-space-limit-pauses-job.md).
- **Symptom:** 2 of 48 oversized jobs paused with "Resource temporarily unavailable" instead of being refused. `run --threads 32` of a small sweep
  exited with that message under 200 MiB.
- **Cause (read):** Three thread starts had no handler: the pause meter's, the background plan's, and those of a sweep's concurrent runs.
- **Fix:** The first counts as a lack of memory, the second plans on the calling thread, and a sweep starts at most a quarter of the thread limit.
- **Tried:** Starting the sweep's threads until one fails. Their stacks then filled the address space, and 7 of 300 runs crashed or failed.
- **Test:** `test_sweep_succeeds_without_room_for_the_stacks_of_all_threads`. The two changes in workers have no test, and were not shown to end the pause.
