# Bug 387: after a change of roles, outdated disks started a cluster without confirmed writes

- **Found by:** A model tester.
- **Symptom:** The etcd role had moved from two machines to two others, and the first file was restored. A cluster started
  without any option, and lacked a delivered result. So did a reduction from three members to two, one of them rolled back.
- **Cause:** The majority that permits a rebuild counted any logs, also those of removed members. And only a forced start
  compared the disks of machines without the role (bug 280).
- **Fix:** That majority is counted by member id. If the first member to start knows a voter that is not configured, it asks
  all machines, and stays out while one without the role has later writes of its cluster.
- **Tests:** `outdated_disks_count_as_majority.py` and `reduction_ignores_later_retired_disk.py` in
  `tests/faults/operations`; `etcd_force_policy_test.cc`.
- **Cost:** Such a start waits up to 2 s for every 64 silent machines. An unconfirmed transaction in a retired machine's log
  also blocks it.
