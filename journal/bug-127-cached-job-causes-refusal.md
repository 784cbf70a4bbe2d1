# Bug 127: an ended job's cached parse refused the next job

- **Found by:** A model tester.
- **Symptom:** A job that started within 2 s of a large one's end was refused.
- **Cause:** The cache had no evictor. 0.3.0 emptied it only when a job was loaded, which misses entries that fall idle
  later.
- **Fix:** Any reservation that lacks memory evicts the unused entries.
- **Tests:** `tests/faults/capacity/cached_job_file_causes_refusal.py`, which also passes on 0.3.0.
