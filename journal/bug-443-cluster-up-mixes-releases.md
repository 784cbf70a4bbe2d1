# Bug 443: `cluster up` restarts daemons as another release

- **Found by:** A model tester, from the code, as the kind of bug 262.
- **Symptom:** A newer `cluster up` restarted dead coordinators and exited with 0. No job ran afterwards, since no
  worker had the leader's arithmetic version. Restarting all workers beside earlier coordinators has the same effect.
- **Cause:** It starts its own executable beside any running daemons.
- **Fix:** Before it starts a daemon, it compares the releases that will then run. It refuses a coordinator if all
  workers have another release, and the last workers if all coordinators do. Such a call may mean a restart or an
  upgrade, and the message names `cluster down`. The manual's order of a rolling upgrade passes. Bug 462 remains.
- **Failed attempt:** A refusal beside any daemon of another release prevented the rolling upgrade of a local cluster,
  which an earlier regression script performs. Starting the daemons' executable would hide that the upgrade has had no
  effect.
- **Cost:** Two `--version` calls for each daemon of another executable. Releases are compared, not arithmetic versions,
  which `--version` does not print, so two releases with the same arithmetic are refused as well.
- **Tests:** `tests/faults/operations/cluster_up_mixes_releases.py`, which failed without the fix.
