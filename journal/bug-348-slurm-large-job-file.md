# Bug 348: a Slurm batch ended if a large job file needed a lost node

- **Found by:** A model, as a lead.
- **Symptom:** On two nodes with one lost, a job file above 512 KiB compressed ended the batch with exit code 1 and
  "needs workers on 2 machines to store it", and without a requeue.
- **Cause:** `submit` timed out. The job did not exist yet, so the script saw no paused or refused job.
- **Fix:** The script also requeues itself if `submit` exits with 1 while a worker is down.
- **Tests:** `test_batch_is_requeued_when_a_large_job_file_needs_a_lost_node`.
- **Cost:** A batch that has lost a node is also requeued if a job has failed for another reason, within the usual limits.
