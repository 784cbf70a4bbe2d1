# Bug 1011: a verified backup could not be restored

- **Found by:** A model tester.
- **Symptom:** A site map of 0.6.0 was resumed after the upgrade. Each restore stopped at it, and so omitted all later jobs.
- **Cause:** The restore compared the run indices of a previous result with the job's present, smaller run count.
- **Fix:** The backup and the restore share one condition, which considers the previous results. A restore continues after a
  job that the cluster rejects, and names it.
- **Test:** `test_previous_result_with_more_runs_than_its_job_is_restored`. The continuation has no test of its own.
