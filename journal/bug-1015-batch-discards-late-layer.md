# Bug 1015: a waiting batch discarded a saved layer whose disks were mounted late

- **Found by:** A model tester.
- **Symptom:** The workers started 6 s before their mounts. A repeated `submit --output-directory` resumed the job from layer 0
  instead of 845.
- **Cause:** The batch acted on `lost_data` at once, although the fifth promise says that such a job waits for `resume`.
- **Fix:** It leaves a saved layer to `resume`. The Slurm script, whose disks are never late, sends that itself.
- **Rejected:** A delay before files count as lost, since no delay bounds a mount.
- **Limit:** The batch still recomputes an ended job whose result is missing. That gives the same `points`.
- **Test:** `test_repeated_batch_keeps_a_saved_layer_whose_disks_are_late`.
