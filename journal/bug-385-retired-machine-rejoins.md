# Bug 385: a retired etcd machine with its previous file became a voter

- **Found by:** A model tester.
- **Symptom:** A machine was down during the reduction to one etcd machine, and joined when it booted. After its restart
  with the current file, every request got status 503.
- **Cause:** A joining member compared the cluster's size only with its own deployment file (bug 20).
- **Fix:** A former voter that the cluster no longer lists stays out if the running members' supervisors report files
  without it. A machine with an empty disk or another host still joins first, as the manual's steps need.
- **Limit:** It still joins if no running member's supervisor responds.
- **Test:** `tests/faults/operations/retired_machine_rejoins_and_stops_cluster.py`.
- **Cost:** A retired machine that gets the role back and keeps its disk waits until one member has the new file.
