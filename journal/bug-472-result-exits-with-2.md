# Bug 472: `result` exited with 2 for a job that had failed as invalid input

- **Found by:** A model tester.
- **Symptom:** The manual promises the status with exit code 1. A gradient whose `max_terms` was too small gave 2.
- **Cause:** `result` shared the exit codes of `submit --wait`, whose input is the job.
- **Fix:** `result` exits with 1. Python takes `InvalidInputError` from the status instead of the exit code.
- **Tests:** `test_result_of_a_job_that_fails_as_invalid_input`.
- **Cost:** A script that tested for 2 must read `error.code` in the printed status.
