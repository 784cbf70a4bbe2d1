# Bug 1460: a leader whose updates are all late evicts no silent worker

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** With the leader stopped for 1.2 s of every 2.5 s, a job stayed `running` on a dead worker. In 0.8.0 a killed
  worker is evicted after 3 s by the probe of its port, but a stopped one is still `up` after 30 s.
- **Cause:** Each gap of over a second between updates reset every worker's timeout. By the same rule, the adoption of a leader
  whose updates are all late never ended.
- **Fix:** Only the first stall after a heartbeat resets the timeout. Each later one counts as one heartbeat interval, as do all
  stalls for the adoption and for desired states. The time of the last heartbeat is no longer overwritten, since other
  decisions take it as evidence of a report. The script's job restarts after 8 s.
- **Cost:** A live worker is evicted if none of its heartbeats is handled between seven stalls in a row.
- **Tests:** `EvictionTest.ALeaderWhoseUpdatesAreAllLateEvictsOnlyTheDeadWorker`,
  `EvictionTest.ALeaderWhoseUpdatesAreAllLateEndsItsAdoption`, and the slow `slow_leader_never_evicts_dead_worker.py`.
