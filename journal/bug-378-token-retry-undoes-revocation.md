# Bug 378: a repeated token request revived a revoked token

- **Found by:** A model tester.
- **Symptom:** After issue, revoke and the same `POST /v1/tokens`, the secret was valid again.
- **Cause:** The client chooses the secret since bug 141, and a revocation left no record.
- **Fix:** A revoked token's record moves to `revoked/ID`, and its secret gets 409. Revocations before 0.6.0 have no
  such record.
- **Tests:** `clients/token_retry_undoes_revocation.py`.
- **Cost:** One small record in etcd for each revocation.
