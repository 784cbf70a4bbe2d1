# Bug 449: a member with a raised applied index started if no majority was intact

- **Found by:** A model tester, as a remainder of bug 388.
- **Symptom:** With two etcd machines, the member voted, nothing was served, and no remedy was logged.
- **Cause:** A damaged disk starts if no majority can do without it, although with this damage etcd skips all writes.
- **Fix:** That disk stays out, and the supervisor logs how to recover from the other one.
- **Tests:** `tests/faults/operations/damaged_applied_index_stops_two_members.py`, which applies the remedy.
- **Cost:** The recovery needs `--force-new-cluster`, as does any loss of one of two members.
