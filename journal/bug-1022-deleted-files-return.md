# Bug 1022: workers write their latest files back after `rm -r` (open)

- **Found by:** A model tester, in the fix of bug 509.
- **Symptom:** After the deletion of a running cluster's directory, up to 4,096 files of each worker exist again.
- **Cause:** A worker cannot tell a deletion from the second half of a move. The fix stays, since the loss was worse.
- **Not tried:** Restoring only if the access time of `_disk-id` shows a copy. A copy that leaves that time unchanged would lose
  data again.
- **Test:** An expected failure in `test_open_losses.py`.
