# Bug 437: a new leader's partial result is incomplete (open)

- **Found by:** Two model testers.
- **Symptom:** For 1 to 4 s after a leader change, `result --partial` omitted finished points, or had 511 of 10,739
  steps. No value was wrong.
- **Cause:** From the code: it waits neither for the stored outcomes nor for the workers to report their files.
- **Fix:** None was tried.
- **Tests:** `capacity/new_leader_omits_finished_points.py`, an expected failure.
