# Bug 438: a batch that waits for memory ignores fair share (open)

- **Found by:** A model tester.
- **Symptom:** On one worker, a user without usage was still queued after 102 s and four of another user's twelve large
  jobs.
- **Cause:** Blocked runs start in the order in which they were blocked, and the whole batch was blocked at once.
- **Fix:** None was tried.
- **Tests:** `capacity/blocked_batch_ignores_fair_share.py`, an expected failure.
