# Bug 137: a drain that cannot end was waited for

- **Found by:** A model tester.
- **Symptom:** `cluster up --workers 1` timed out and left workers draining; `drain --wait` with two workers never
  ended.
- **Cause:** A drained worker's files need two other machines, and nothing checked that they exist or undid the drain.
- **Fix:** Both commands refuse with exit code 2 before they drain. They repeat the check while they wait. `cluster up`
  undrains the workers that an incomplete call drained. Accepting one copy was rejected, since `drained` means safe to
  remove.
- **Tests:** `tests/faults/operations/cluster_up_leaves_workers_draining.py`, `tests/cluster/test_batches.py`.
