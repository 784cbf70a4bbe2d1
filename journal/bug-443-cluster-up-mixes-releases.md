# Bug 443: `cluster up` restarts daemons as another release (open)

- **Found by:** A model tester, from the code, as the kind of bug 262.
- **Symptom:** A newer `cluster up` restarted dead coordinators and exited with 0. No job ran afterwards, since no
  worker had the leader's arithmetic version.
- **Cause:** It starts its own executable beside any running daemons.
- **Fix:** A refusal beside daemons of another release was built and undone, since it prevents a rolling upgrade of a
  local cluster, which an earlier regression script performs. Starting the daemons' executable would hide that the
  upgrade has had no effect.
- **Tests:** `tests/faults/operations/cluster_up_mixes_releases.py`, an expected failure.
