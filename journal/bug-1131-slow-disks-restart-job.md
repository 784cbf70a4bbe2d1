# Bug 1131: on disks of 1 to 5 MB/s, each save counts as a hung disk and restarts the job

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** On working disks that write under 20 MB/s, each large save counts as a hung disk and restarts the job. Each of
  two workers has its own ext4 disk, which a blkio cgroup (version 1) limits to 1 MB/s. etcd's disk is not limited. The job
  has default settings.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: running with 3 restarts and saved_layer None
- **Test:** `slow_disks_restart_job_without_end.py`, a slow expected failure.
