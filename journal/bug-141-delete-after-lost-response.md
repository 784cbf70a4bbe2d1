# Bug 141: `delete` failed after a lost response

- **Found by:** A model tester.
- **Symptom:** `delete A B C` exited with 1 and kept B and C.
- **Cause:** The retry got 404.
- **Fix:** `delete`, `forget` and `token revoke` first confirm that their target exists, and then take 404 as success.
  `delete` continues after a job that it cannot delete. A retried `token issue` succeeds, but can leave a token whose
  secret nobody has.
- **Tests:** `tests/faults/clients/delete_fails_after_lost_response.py`, `tests/cluster/test_batches.py`.
- **Cost:** One more request for each deletion.
- **Open:** `tests/faults/clients/retried_token_issue_leaves_extra_token.py` shows that token.
