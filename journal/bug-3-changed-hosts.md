# Bug 3: changing the etcd hosts stopped the cluster, and the remedy destroyed it

**Symptom.** A model tester found it. The members never met. After a forced start, the first replacement removed the
only voter.

**Cause.** etcd keeps the peer URLs of its data, and the launcher removed every member whose URL was not configured.

**Fix.** A disk with other URLs never starts. It rejoins a quorum, or, once all machines are up, the most advanced disk
of a majority becomes a new cluster as in bug 1. The only member updates its URL. A member that responds is never
removed.

**Tests.** operations/changed_hosts_destroy_etcd; `EtcdStartPolicy`, `EtcdJoinPolicy`.

**Cost.** The first start after the change waits 5 s.
