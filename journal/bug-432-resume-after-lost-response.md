# Bug 432: `resume` failed after a lost response

- **Found by:** A model tester.
- **Symptom:** The command exited with 1 and `there is nothing to resume`, although it had resumed the job.
- **Cause:** The leader recognized a retry only while the job was active.
- **Fix:** The leader returns the status of a job that has succeeded after a restart, unless the request has another
  `partition_capacity`. The command reads the state first. So it still refuses a job that had succeeded before, and it
  accepts a paused one that succeeds without a restart. `cancel`, `priority`, `drain` and `undrain` were correct.
- **Tests:** `tests/faults/clients/resume_fails_after_lost_response.py`.
- **Cost:** One more request for each `resume`. The API cannot tell a retry from a new request for a job that has succeeded
  after `resume` or `extend`, and responds to both with its status.
