# Bug 1642: `extend` after a cancellation gave up an operator whose disks were missing

- **Found by:** A model tester of the first fix of [bug 1152](bug-1152-extension-after-cancel.md), before its release.
- **Symptom:** Both holders had started with empty directories. The repeated `extend` removed the previous operator from the job, and its files
  were deleted when the disks returned.
- **Cause:** The command sent `resume`, which is also the user's consent to recompute lost data.
- **Fix:** It sends `extend` again, with `cancelled_at`. An extension never removes a lost result.
- **Rejected:** Resuming only without `lost_data` in the status, since the leader can find a loss between the two requests.
- **Test:** `operations/extension_gives_up_previous_result.py`.
