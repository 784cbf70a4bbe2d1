# Bug 406: a pilot's result was not charged

- **Found by:** `test_workers_refuse_a_large_job_within_their_memory[make_many_state_job]`, once, at a load of 300.
- **Symptom:** A worker's resident peak was 131,715,072 bytes, with a limit of 104,857,600.
- **Cause:** A pilot's result has a value for each step and initial state, and no budget counted it. It grew until the
  process's resident check ended the pilot, at about 90 MiB. A save or a restore does not apply that check, so one that
  overlapped the pilot exceeded the limit. Usually the pilot ends before the first save. The failed run was not traced.
- **Fix:** The pilots of forecasts and of partition maps charge their results after each step.
- **Tests:** `ThePilotResultIsCharged`. With a second such job submitted and cancelled every 0.5 s, the workers' peak in
  six runs was 92 to 110 MiB before the fix, and 77 to 90 MiB after it.
- **Cost:** On a cluster, a job whose pilot's result exceeds 1/48 of the worker's budget has no forecast, so the run's own
  growth is extrapolated.
