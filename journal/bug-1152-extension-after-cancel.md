# Bug 1152: `extend` with the count of a cancelled extension succeeds and does nothing

- **Found by:** A model tester.
- **Symptom:** After `extend --repeat N` and `cancel`, the same `extend` exits with 0, and the job stays cancelled. `resume` works.
- **Cause:** The request counts as a retry of the first, which must not undo the cancellation.
- **Fix:** As for `resume`, the command reads the state first. If the job was cancelled before the request, and the leader has left it
  so, a second request names that cancellation in `cancelled_at`.
- **Tried first:** Sending `resume` instead, which caused [bug 1642](bug-1642-extension-gives-up-previous-result.md).
- **Rejected:** A request id, which needs a field in the job's record for a case that the client can decide.
- **Test:** `repeated_extension_after_cancel_is_ignored.py`.
