# Bug 192: a running member with another history overwrote intact disks, or was overwritten

**Symptom.** A model tester found it. After a start with a wrong data directory, a restart in turn replaced two of the
three original databases. Three more cases were then reproduced from a reading of the code:

1. The same, if the other cluster's member ran without its supervisor.
2. A paused member had the only record of a job, since another disk was rolled back. When it resumed, the others' snapshot
   replaced its database.
3. As 2, but its log was the longer one. It got no snapshot, and answered linearizable reads from its own history.

**Cause.** etcd derived cluster and member ids from the peer URLs alone, and Raft assumes one history. The supervisors
compared histories only before a start, and only those that other supervisors reported.

**Fix.**

- A member does not start while one with the same cluster id and a diverged history runs, and names that machine.
- Each empty member stores a random nonce, and the token of a new cluster is made of all nonces, so it has new ids. If a
  disk is replaced before the first election, the tokens differ; a member without data then starts again.
- A running voter compares its history with the quorum's every 5 s, and stops if they have diverged.
- `member/linked-db` is a hard link to the database. etcd renames a snapshot over its database, so the link keeps the
  previous one, also while no supervisor runs. If that has a write which the new one lacks, the supervisor restores it,
  and the member stays out. A file system without hard links lacks this protection.

**Rejected.** Removing a member that was unreachable at a start fences it, but leaves two voters after every such
restart. Stopping a member that is cut off does not cover a pause.

**Tests.** In tests/faults/operations: running_member_of_other_cluster_overwrites_disks,
unsupervised_member_of_other_cluster_overwrites_disks (1), paused_member_is_overwritten_after_rollback (2),
diverged_member_keeps_running (3), disks_replaced_during_first_start; `EtcdStartPolicy`.

**Cost.** Two files in a member's directory, and two optional fields in the supervisors' status. The first start needs a
usable etcd program on all etcd machines. A restored database has no log, so its data returns only by
`--force-new-cluster`.
