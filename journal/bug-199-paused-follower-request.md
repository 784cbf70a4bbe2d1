# Bug 199: a paused follower keeps an abandoned request alive (open)

- **Found by:** A model tester.
- **Symptom:** A job was created 12 s after its client had closed the connection.
- **Cause:** The follower confirms its client once, before it forwards. If it then pauses while the leader parses or
  stores the job for seconds, its kernel keeps the connection alive.
- **Fix:** None was tried. The follower would have to renew the confirmation while the leader works, which is a new
  message between coordinators.
- **Tests:** `tests/faults/storage/paused_follower_keeps_abandoned_request.py`.
