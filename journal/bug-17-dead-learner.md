# Bug 17: a dead learner blocked all returning members

**Symptom.** A model tester found it. Five voters shrank to two.

**Cause.** etcd allows one learner, and each member removed itself before its addition failed.

**Fix.** A member keeps its identity while another learner is listed, and removes one that has been silent for 10 s.

**Tests.** operations/dead_learner_blocks_other_members; `EtcdJoinPolicy`.

**Cost.** None.
