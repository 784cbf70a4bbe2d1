# Bug 198: repairs of finished jobs blocked the saves of running jobs

- **Found by:** A model tester.
- **Symptom:** A job of milliseconds waited over 45 s behind 800 repairs.
- **Cause:** A worker copied files in the order of their names.
- **Fix:** Active jobs' files come first, and the others leave one of four slots free. The desired state has the
  optional field `background_copy_count`.
- **Tests:** `tests/faults/storage/repair_delays_saves_of_running_jobs.py`.
- **Cost:** A worker repairs three files at a time instead of four.
