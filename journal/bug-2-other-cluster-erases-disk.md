# Bug 2: any quorum made a supervisor erase its disk

**Symptom.** A model tester found it. After one start with a wrong data directory, a restart in turn erased all intact
members. Returning machines erased a forced member.

**Cause.** Nothing compared the disk with the quorum.

**Fix.** Each leader has a random nonce and records its predecessor's last transaction in `paulimesh/history`. A disk
whose store id differs, or whose last committed transaction is not in that history, stays out and logs the remedy. Any
other that must be replaced is renamed. Without a quorum, disks of different clusters never start together, and the one
forced last goes first. Comparing records was rejected: after a compaction, a deleted record looks like a lost one.

**Tests.** operations/corrected_data_directory_erases_etcd, operations/returning_machines_erase_forced_member;
`TransactionHistoryTest`, `EtcdStartPolicy`, `EtcdJoinPolicy`, test_etcd_membership.py.

**Cost.** A new key, and up to two earlier directories. For a disk that is over 500 leaders old, or older than the
upgrade, only the store id, cluster id and revision are compared. Empty directories on all machines still start an empty
cluster.
