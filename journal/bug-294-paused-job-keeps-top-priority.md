# Bug 294: a paused job with a priority kept its user's other jobs from spreading

- **Found by:** A model, from the code. It was reproduced only in the simulator.
- **Symptom:** A job of 600 thread-seconds had not ended after 400 s on three otherwise idle workers.
- **Cause:** Only jobs with their user's highest priority are critical or keep their turn for memory, and paused jobs
  counted toward that priority.
- **Fix:** A job does not count if it is paused, or all of its runs are.
- **Test:** `PlanTest.ALongRunSpreadsWhileAJobWithAHigherPriorityIsPaused`.
- **Cost:** A job that resumes can find a spread run of a lower priority on its workers, as a new job can.
