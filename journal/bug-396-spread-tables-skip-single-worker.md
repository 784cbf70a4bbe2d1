# Bug 396: a spread run that lacked memory for its tables was refused without a try on one worker

- **Found by:** A model tester.
- **Symptom:** A job with `resources.workers` 4 was refused at layer 0, and then succeeded on one of those workers.
- **Cause:** `kJobExceedsWorker` refused a job at once, although a member of a spread attempt also needs memory for
  messages and plans.
- **Fix:** Only an attempt of one member is refused at once. Another takes the fallbacks of any run that lacks memory.
- **Test:** `tests/faults/capacity/spread_tables_skip_single_worker.py`.
- **Cost:** A spread job that fits on no worker is compiled several times before its refusal. This was not measured.
