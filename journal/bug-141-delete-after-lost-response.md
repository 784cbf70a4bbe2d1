# Bug 141: `delete` failed after a lost response

- **Found by:** A model tester.
- **Symptom:** `delete A B C` exited with 1 and kept B and C.
- **Cause:** The retry got 404.
- **Fix:** `delete`, `forget` and `token revoke` first confirm that their target exists, and then take 404 as success.
  `delete` continues after a job that it cannot delete. A retried `token issue` left a token whose secret nobody had, so the
  client now chooses the secret, and the same secret gives the same token. A request id from which the leader derives
  the secret was rejected: using it again would revive a revoked token.
- **Tests:** `tests/faults/clients/delete_fails_after_lost_response.py`, `tests/cluster/test_batches.py`,
  `tests/faults/clients/retried_token_issue_leaves_extra_token.py`, `AccountsTest`.
- **Cost:** One more request for each deletion. `POST /v1/tokens` has the optional field `token`, which the command omits
  for a leader before 0.4.0.
