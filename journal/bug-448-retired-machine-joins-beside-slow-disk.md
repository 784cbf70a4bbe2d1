# Bug 448: a retired machine joined beside a slow disk

- **Found by:** A model tester, as a remainder of bug 385.
- **Symptom:** With its previous file, it became a voter if the remaining supervisor needed over 2 s for its status.
- **Cause:** A missing status counted as consent.
- **Fix:** Without the status of a running member, it asks again with a timeout of 20 s, and stays out while a supervisor
  responds without one. After a rebuild of the cluster, it also stays out while none responds.
- **Tests:** `tests/faults/operations/retired_machine_joins_beside_slow_disk.py`.
- **Cost:** A removed voter joins later beside slow disks.
