# Bug 345: a Slurm batch took the replacement of a job for an outdated one

- **Found by:** A model tester, as a lead.
- **Symptom:** After a requeue, the job that `submit` had created in place of an extended one kept the lowest priority.
- **Cause:** The script recognizes its jobs by the line `FILE is job ID`, which `submit` did not print for a replacement.
  The same code replaces a result of an earlier arithmetic.
- **Fix:** `--output-directory` prints that line whenever a file gets another job.
- **Tests:** `test_replacement_of_an_extended_job_keeps_its_priority`.
- **Cost:** One more line on standard error.
