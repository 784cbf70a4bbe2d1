# Bug 438: a batch that waited for memory ignored fair share

- **Found by:** A model tester.
- **Symptom:** On one worker, a user without usage was still queued after 102 s and four of another user's twelve large
  jobs.
- **Cause:** Blocked runs started in the order in which they were blocked, and the whole batch was blocked at once.
- **Fix:** When a blocked run starts, its user's runs that were blocked with or after it move behind the other users'.
  They do not evict runs from before that time, except those of the least size, which need no turn. The job now succeeded
  after two of the twelve.
- **Limit:** Turns go by runs, not by usage. A new user waits for the running run and one more of each user with a claim.
- **Tests:** `tests/faults/capacity/blocked_batch_ignores_fair_share.py`, `LargeBatchTest.UsersWithBlockedRunsTakeTurns`.
  The script fails on 5075b15, and the unit test without the call of `end_turn`.
- **Cost:** None was measured.
