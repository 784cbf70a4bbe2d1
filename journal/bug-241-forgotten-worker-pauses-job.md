# Bug 241: a job stayed paused after the only worker that could compile it was forgotten

- **Found by:** A model tester.
- **Symptom:** The job stayed `paused` although no worker was missing, also after `resume`.
- **Cause:** Workers that had failed to compile it were excluded for good, and only a failed attempt decided on a refusal.
- **Fix:** The exclusion ends when no known worker is larger, also if one returns with less memory. The next attempt then
  refuses the job.
- **Tests:** `tests/faults/capacity/forgotten_large_worker_pauses_job_for_good.py`.
