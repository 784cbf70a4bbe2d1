# Bug 18: losing a machine while an intact member rejoined stopped the cluster

**Symptom.** A model tester found it. Two machines with all data did not serve.

**Cause.** Every restart erased the member, since a rolled-back disk looks like a current one.

**Fix.** An intact member that knows the current voters keeps its identity. Before it starts, the others commit an entry
without it. That quorum then holds every earlier write and term, and each majority has one of its members, so whatever
the disk has forgotten cannot decide an election. Empty, damaged and copied disks still join as learners. A learner
whose announcement came inside its snapshot is restarted, which saves etcd's timeout of 10 s.

**Tests.** operations/loss_during_rejoin_stops_cluster; `EtcdJoinPolicy`, test_etcd_membership.py.

**Cost.** There are still two voters while a disk is replaced. On a rolled-back disk etcd may panic twice before it is
replaced.
