# Bug 481 (fixed): a leader that accepted no connections kept leading

- **Found by:** A model tester.
- **Symptom:** After a stateful firewall was enabled on the leader's machine, or the machine got another IP address, no
  coordinator served any request until that machine was powered off. The followers' `/v1/health` named the leader.
- **Cause:** The lease needs only outgoing connections to etcd, and nothing else ended a term.
- **Fix:** Every 2 s the leader asks each other coordinator, on a new connection, to open a TCP connection to it. It resigns
  if in five consecutive rounds a majority of all coordinators fails and none succeeds. Until such a query reaches it, it
  then campaigns only after 10 s without a leader. The kernel accepts the connection, so a slow or paused leader passes. A
  follower counts only if it accepts connections and reads etcd, so it can take over, and a fault that affects all machines
  causes no election. Earlier releases answer 404, and do not count.
- **Test:** `tests/faults/recovery/unreachable_leader_keeps_leading.py` failed before, also with `--address`. It also checks
  that one follower without a connection causes no resignation.
- **Cost:** One TLS handshake for each follower every 2 s. If the coordinator that resigned is the only one left, its
  election takes 10 s longer. An unreachable follower can win an election once, and then resigns in the same way.
- **Not covered:** [Bug 483](bug-483-leader-with-cut-api-port-keeps-leading.md).
