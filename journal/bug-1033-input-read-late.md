# Bug 1033: input was read after the call had returned

- **Found by:** A model tester.
- **Symptom:** A loop that rewrote `job.json` after each local `submit` got 5 wrong values and 2 errors in 8 jobs.
- **Cause:** The child process read the path later. Of the same kind: built jobs shared arrays and dictionaries with
  their arguments, `Objective` and `run_ensemble` read OpenQASM files for each job, and they and the Estimator resolved a
  relative cluster path each time.
- **Fix:** A local `submit` of a job that has files waits for the first progress line. The builders copy their arguments
  through JSON. The other three embed the files and resolve the path once.
- **Rejected:** Reading the files in Python, which would duplicate the reader's rules and lose the file name in messages.
- **Tests:** `python/tests/test_job_arguments.py`.
- **Cost:** Such a `submit` blocks while the job is read and compiled, and during those pilots of `max_seconds` that
  report no progress. A value that is not JSON is refused by the builder instead of `run`.
