# Bug 7: an unreadable log made the only member delete its database

**Symptom.** A model tester found it. One flipped bit started an empty cluster.

**Cause.** Every read error meant an empty disk.

**Fix.** A database with a revision, an unreadable one, or a replaced directory prevents a bootstrap. The log names
`--force-new-cluster`, which rebuilds the member from its database and the readable entries.

**Tests.** operations/unreadable_log_bootstraps_empty_cluster; `EtcdDisk`, `EtcdStartPolicy`, test_etcd_membership.py.

**Cost.** None.
