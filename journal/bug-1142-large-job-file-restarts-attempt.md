# Bug 1142: a job file of 17 MiB restarts an attempt on 36 workers

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A job file of 16 MiB or more goes to 33 workers at a time, and a worker that waits for 10 s restarts the
  attempt. 36 workers of one attempt fetch the file at 300 Mbit/s in total.
- **In 0.7.0,** on a loaded machine, the job succeeded only after a recovery.
- **Test:** `large_job_file_restarts_wide_attempt.py`, a slow expected failure.
