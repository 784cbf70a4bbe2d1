# Bug 125: the resident check failed another run than the one that overran

- **Found by:** A model tester.
- **Symptom:** Small runs of a sweep restarted beside a spread job; on 0.3.0 in one of three runs of the script.
- **Cause:** The limit is the process's, so it failed whichever thread allocated next.
- **Fix:** The threads of an attempt without peers that takes at most half of the memory may pass the limit by a tenth,
  which the manual's bound allows. Other attempts, whose messages and plans are the uncounted memory, fail first.
- **Tests:** `tests/faults/capacity/resident_check_fails_other_run.py`.
