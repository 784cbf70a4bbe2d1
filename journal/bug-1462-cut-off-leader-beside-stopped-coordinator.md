# Bug 1462: a leader whose API port is cut keeps leading if a second coordinator is down

- **Found by:** A model, as the remainder of bug 483.
- **Symptom:** With one of three coordinators down, and the leader's API port cut in both directions, the follower served
  nothing for 45 s.
- **Cause:** The leader resigned only on the complaints of a majority, since a single one may be due to the follower's link.
- **Fix:** The workers decide between the two. One complaint suffices if at most one machine has live workers, and the last
  evictions have hit at least two other machines within two worker timeouts.
- **Rejected, without an implementation:** Any single complaint, or any lack of workers. A follower that is itself cut off would
  then take over from a leader that serves its clients.
- **Limit:** If only these two machines have workers, the cases cannot be told apart, and the leader stays. The evictions restart
  the runs.
- **Tests:** `EvictionTest.OnlyASimultaneousLossOfTheOtherMachinesIsEvidenceAgainstTheLeader`, and the slow
  `cut_off_leader_beside_stopped_coordinator.py`, also with `--follower`.
