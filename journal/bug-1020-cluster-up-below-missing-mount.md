# Bug 1020: `cluster up` creates a cluster below a missing mount (open)

- **Found by:** A model tester. 0.6.0 does the same.
- **Symptom:** `cluster up` ran before its disk was mounted, and confirmed a job, which the mount then hid. Its bytes stay there.
- **Cause:** The command also creates clusters, and takes the absence of `cluster.json` for that request.
- **Not tried:** A list of the user's cluster directories and their mounts, outside those directories.
- **Test:** An expected failure in `test_open_losses.py`.
