# Bug 116: a job stayed queued on an idle cluster of unequal workers

- **Found by:** A model tester.
- **Symptom:** With `resources.workers` 2, it waited for memory that no job used.
- **Cause:** A worker too small for the compiled circuit was no candidate, but counted as a required member.
- **Fix:** Such a worker counts neither for a placement nor for the capacity that decides a refusal.
- **Tests:** `tests/faults/capacity/job_stays_queued_on_idle_cluster.py`.
