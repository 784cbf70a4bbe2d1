# Bug 437: a new leader's partial result was incomplete

- **Found by:** Two model testers.
- **Symptom:** For 1 to 4 s after a leader change, `result --partial` omitted finished points, or had 511 of 10,739
  steps. No value was wrong.
- **Cause:** It waited neither for the stored outcomes nor for the workers to report their files.
- **Fix:** It waits up to 5 s for both, as the status does for the outcomes, and then answers 503, which clients retry.
- **Tests:** `tests/faults/capacity/new_leader_omits_finished_points.py`, also with `--files`. Both fail on 5075b15.
- **Cost:** If a worker died with the leader, the request takes 1.5 times `--worker-timeout`. If all holders of a batch of
  finished points died, it takes 10 s, like the status.
