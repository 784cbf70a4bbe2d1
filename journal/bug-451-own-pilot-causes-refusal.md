# Bug 451: a job's own pilot got it refused in its first step

- **Found by:** A model, in repeated runs of `tests/faults/capacity/spread_tables_skip_single_worker.py`. Its precondition,
  that the job fits one worker, failed in 2 of 33 runs.
- **Symptom:** A job whose correction tables take 21 of a worker's 22 MiB was refused at layer 0, and succeeded when it was
  submitted again.
- **Cause:** The first run of a job starts beside its pilot, which may take a sixteenth of the memory. The attempt was the
  worker's only one, so its failure counted as final. The fix of bug 395 keeps pilots from a run's fallbacks, but a run on
  one worker has none at step 0.
- **Fix:** A run that lacks memory waits for the pilots in progress, as it does for parses (bug 450), unless the attempts
  alone exceed the memory. No pilot starts meanwhile.
- **Tests:** `ForecastRunnerTest.AnAttemptWaitsForTheMemoryOfAPilot`, and `tests/faults/capacity/own_pilot_causes_refusal.py`,
  in which 27 of 120 jobs were refused before and none of 240 after.
- **Cost:** A step near the memory limit can wait for a pilot, which takes at most 4 s of processor time.
- **Remainder:** Bugs 452 and 453.
