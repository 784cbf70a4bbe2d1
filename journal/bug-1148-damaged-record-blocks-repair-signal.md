# Bug 1148: a job without an intact record counts as one with missing copies

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A job without an intact record counts as one with missing copies until it is deleted, although it has them
  all. `0 with missing copies`, which the manual awaits before the next disk may be lost, then never appears.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: the job is failed, its 2 files have 4 copies, and 1 jobs
  count as having missing copies
- **Test:** `damaged_job_record_blocks_repair_signal.py`, a slow expected failure.
