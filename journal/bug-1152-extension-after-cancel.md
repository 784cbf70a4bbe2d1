# Bug 1152: `extend` with the count of a cancelled extension succeeds and does nothing

**Open.** No fix has been tried.

- **Found by:** A model tester.
- **Symptom:** After `extend --repeat N` and `cancel`, the same `extend` exits with 0, and the job stays cancelled. `resume` works.
- **Cause:** The request counts as a retry of the first, which must not undo the cancellation.
- **Left to try:** Tell a retry from a new request by a request id.
- **Test:** `repeated_extension_after_cancel_is_ignored.py`, a slow expected failure.
