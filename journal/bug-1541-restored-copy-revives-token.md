# Bug 1541: a copy that replaces a running local cluster revives a revoked token

- **Found by:** A model tester, in the fix of [bug 1223](bug-1223-move-back-to-same-path.md).
- **Symptom:** After the copy, a token was revoked and a job deleted. `cluster up` in the copy discarded both writes without a message.
- **Cause:** Only the jobs' records decided whether the later writes had "only deleted jobs".
- **Fix:** A later token or revocation counts like a later job, so the start fails and names both remedies.
- **Limit:** A later drain is still discarded. It leaves the worker in service, and loses nothing.
- **Test:** `test_restored_copy_revives_no_revoked_token`.
