# Bug 1210: an Estimator's failed `cancel()` could not be repeated

- **Found by:** A model tester of the fix of bug 1030.
- **Symptom:** `cancel()` raised while the cluster was down. Repeated after its restart, it returned False with the status
  `CANCELLED`, and the job kept running.
- **Cause:** The handle was discarded before its request.
- **Fix:** It is discarded once the request has succeeded, or has found the job deleted.
- **Test:** `test_cancel_can_be_repeated_after_a_failed_request`.
- **Cost:** None.
