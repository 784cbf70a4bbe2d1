# Bug 220: an interrupted `cluster up` blocked `cluster up` and `cluster down`

**Symptom.** A model tester found it. Both commands claimed that the cluster ran on another host.

**Cause.** An etcd member had started, but was not yet in cluster.json, and its lock was taken for another host's.

**Fix.** Both commands first look for unrecorded etcd members and daemons of the directory by their arguments, and treat
them as recorded.

**Tests.** operations/interrupted_cluster_up_blocks_up_and_down.
