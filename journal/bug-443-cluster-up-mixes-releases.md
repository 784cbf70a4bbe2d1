# Bug 443: `cluster up` restarted daemons as another release

- **Found by:** A model tester, from the code, as the kind of bug 262.
- **Symptom:** A newer `cluster up` restarted dead coordinators and exited with 0. No job ran afterwards, since no worker
  had the leader's arithmetic version.
- **Cause:** It started its own executable beside any running daemons.
- **Fix:** Before it starts a coordinator or a worker, it compares its `--version` with that of each other executable
  that the daemons run. If one differs, it fails and names `cluster down`.
- **Not chosen:** Starting the daemons' executable would hide that the upgrade has had no effect.
- **Tests:** `tests/faults/operations/cluster_up_mixes_releases.py`.
- **Cost:** A local cluster is upgraded only as a whole.
