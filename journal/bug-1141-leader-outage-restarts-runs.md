# Bug 1141: an outage of 3.5 s of the leader's network restarts all runs

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** The leader's machine loses its network for 3.5 s, and all runs on all other machines restart. The leader
  evicts every worker after 3 s of silence, within its lease of 4 s, and is still the leader when the network returns. The
  job runs on n4 and n5, which have no fault.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: restarts from the layers [0], recovery_count 2, and the
  leader is n2
- **Cause:** Silence counted against a worker whether or not the leader could have heard it.
- **Fix:** Silence counts only while the leader has had, within the last third of the worker timeout, a response from etcd's
  quorum or heartbeats from most machines. After a gap, each worker gets the whole timeout once. The adoption's deadline and
  the timeout for a desired state wait too.
- **Rejected, without an implementation:** etcd as the only evidence, which would delay the eviction of the machine that had
  etcd's Raft leader by an election. Heartbeats as the only evidence, which would never evict a majority.
- **Cost:** If most machines are lost while etcd has no quorum or its reads take over a second, their eviction is later. Each
  read still counts as one second.
- **Limit:** With a single etcd member on the leader's machine, the quorum says nothing about the network.
- **Tests:** `EvictionTest.ALeaderThatReachesOnlyItsOwnMachineEvictsNobody`, and the slow
  `short_outage_of_leader_restarts_all_jobs.py`, which has 2 recoveries without the fix and none with it.
