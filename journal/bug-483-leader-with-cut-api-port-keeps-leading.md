# Bug 483: a leader that reaches etcd, but no majority of coordinators, keeps leading

- **Found by:** A model, in a variant of the script of bug 481.
- **Symptom:** With the API port cut in both directions between the leader's machine and all others, and etcd's ports intact,
  the followers serve nothing until the link is repaired or the leading coordinator is stopped. By the rule of bug 481, the
  same applies to a leader that accepts no connections if only one other coordinator runs; that has no script.
- **Cause:** The leader resigns only on the reports of a majority, which it fetches over that port.
- **Rejected, without an implementation:** Resigning when no follower responds, since a leader whose followers are down must
  keep serving. The followers would have to report through etcd, which adds writes outside the leader's chain of
  transactions, on which the recovery of etcd members relies.
- **Fix:** A follower that fails to connect five times holds an etcd lease whose id follows from both URLs. A lease changes no
  revision, so it is outside that chain. A leader that reaches no follower counts these leases. One follower's direct report now
  suffices if no other reaches the leader, since that follower accepts connections and can replace it.
- **Left:** A leader whose API port is cut in both directions keeps leading if a second coordinator is down too; see bug 1462.
- **Test:** `tests/faults/recovery/leader_with_cut_api_port_keeps_leading.py`. The case of one follower has no script.
