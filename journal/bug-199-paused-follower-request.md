# Bug 199: a paused follower kept an abandoned request alive

- **Found by:** A model tester.
- **Symptom:** A job was created 12 s after its client had closed the connection.
- **Cause:** The follower confirmed its client once, before it forwarded. If it then paused while the leader parsed or
  stored the job for seconds, its kernel kept the connection alive.
- **Fix:** If that confirmation is over 3 s old just before a change, the leader sends the interim status 102. The
  follower confirms its client again and replies with a byte, which must arrive within 3 s. Periodic renewals were
  rejected: the follower has only nine bytes of the status line with which to probe its client.
- **Tests:** `tests/faults/storage/paused_follower_keeps_abandoned_request.py`, and two `HttpServerTest`s of confirmations.
- **Cost:** One round trip for a forwarded command that takes over 3 s. A follower before 0.4.0 is not asked.
