# Bug 341: a running outdated job kept a paused Slurm batch from requeuing

- **Found by:** A model tester, as a lead.
- **Symptom:** The batch's only job waited for a second node, and the allocation went on computing the job of a removed file.
- **Cause:** The check of bug 304 counted all running and paused jobs, also those that bug 299 demotes.
- **Fix:** It ignores the jobs that `submit` has not reattached to.
- **Tests:** `tests/faults/operations/slurm_outdated_job_hides_paused_batch.py`.
- **Cost:** Up to two listings every 5 s while a job is paused.
