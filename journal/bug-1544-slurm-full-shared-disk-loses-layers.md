# Bug 1544: under Slurm, a full shared disk let the requeue erase every saved layer

- **Found by:** A model tester, in 0.8.0.
- **Symptom:** On four nodes, the shared file system was full until the time limit. `saved_layer` went on rising, but all four
  jobs started the next allocation at layer 0.
- **Cause:** The two workers with local disks counted as two machines, although each requeue erases both. Their failure domain was
  only a preference. So new layers were committed on the local disks alone, and earlier ones [moved there](full-disks.md).
- **Fix:** `batch.sbatch` gives all those workers `--machine=local`. A commit, an upload and the deletion of a surplus copy need two
  machines, and so a copy on the shared disk, whether that is full, down or isolated.
- **Rejected, without an implementation:** Marking temporary workers in the protocol. The existing count of machines has the same effect.
- **Cost:** While the shared disk is full, no job saves. `checkpoint.copies` above 2 adds only shared copies.
- **Tests:** `test_local_disks_count_as_one_machine`, and the slow `operations/slurm_full_shared_disk_loses_saved_layer.py`.
