# Bug 430: a large job starved behind overlapping later jobs

- **Found by:** A model tester.
- **Symptom:** Two users each submitted their next job when their last had ended. A job that needed the whole worker
  stayed `queued` while 8 later jobs succeeded. If it got its turn, a critical run could discard it at once.
- **Cause:** A run without a forecast, or of the least size, starts in claimed memory, and then keeps and raises its
  reservation. The blocked run could not evict it.
- **Fix:** A blocked run may evict every run that was first scheduled after it was blocked. Those with little unsaved work
  are discarded only in the pass in which it starts, so small jobs still do not wait. A run that was blocked is not
  discarded merely because a critical run has more work. Evicting only the large jobs that were submitted later was
  tried, and failed the script.
- **Tests:** `tests/faults/capacity/sequential_jobs_starve_large_job.py`, `BlockedRunTest`.
- **Cost:** A run that overtook another is suspended, or repeats its unsaved work. Over the simulated nights with
  `PAULIMESH_NIGHT_SEEDS=10`, the mean makespan with too low forecasts rises from 273 to 276 s; the others do not rise.
