# Bug 304: a Slurm batch stayed paused until its time limit

- **Found by:** A model tester.
- **Symptom:** After the second of two nodes was lost, a job with `keep_operator` waited for a second machine.
- **Cause:** The script requeued only if the coordinator was unreachable.
- **Fix:** It also requeues if jobs are paused and none has run for `MAX_OUTAGE_SECONDS`.
- **Tests:** `test_batch_is_requeued_when_its_only_job_is_paused`.
- **Cost:** None.
