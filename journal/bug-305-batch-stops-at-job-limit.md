# Bug 305: a batch of over 10,000 files wrote no result

- **Found by:** A model tester.
- **Symptom:** `--output-directory` exited at the limit of active jobs.
- **Cause:** Results were collected only after the last submission.
- **Fix:** At that limit the command collects the results of its jobs, and then submits the next ones.
- **Tests:** `tests/faults/operations/large_batch_stops_at_active_job_limit.py`.
- **Cost:** The cluster runs empty between the parts.
