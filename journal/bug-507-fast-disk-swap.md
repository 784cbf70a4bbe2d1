# Bug 507: an etcd member stayed on a disk that was swapped at once

- **Found by:** A model tester.
- **Symptom:** After `umount -l data && mount NEW data`, the member confirmed jobs that the next start lacked.
- **Cause:** The supervisor compared the number of mounts, which is the same if both commands fall between two checks.
- **Fix:** It also checks whether the mount of the member's directory is still attached. The copy of bug 463 follows.
- **Tests:** `tests/faults/operations/fast_disk_swap_loses_jobs.py`.
