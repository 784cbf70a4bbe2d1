# Bug 1147: small points get the forecast of their job's largest point, and take several workers

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** Each small point of a job is scheduled with the forecast of the job's largest point. One observable needs
  several of the four workers, and 200 others have three terms.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: 200 runs have started on several workers
- **Test:** `small_points_take_all_workers.py`, a slow expected failure.
