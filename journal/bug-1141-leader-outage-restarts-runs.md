# Bug 1141: an outage of 3.5 s of the leader's network restarts all runs

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** The leader's machine loses its network for 3.5 s, and all runs on all other machines restart. The leader
  evicts every worker after 3 s of silence, within its lease of 4 s, and is still the leader when the network returns. The
  job runs on n4 and n5, which have no fault.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: restarts from the layers [0], recovery_count 2, and the
  leader is n2
- **Test:** `short_outage_of_leader_restarts_all_jobs.py`, a slow expected failure.
