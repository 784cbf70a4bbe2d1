# Bug 383: a forced start kept a damaged database beside intact ones

- **Found by:** A model tester.
- **Symptom:** With one flipped bit in a manifest on the remaining machine, the reduction to one etcd machine succeeded, and
  the leader deleted all copies of a kept operator.
- **Cause:** The forced start compared the disks' transactions, but not their checksums.
- **Fix:** It is refused if its database is damaged and a responding machine has an intact one of the same cluster. The
  message names the repair, which is a start of the previous members.
- **Tests:** `tests/faults/operations/reduction_keeps_damaged_database.py`, which also applies the repair;
  `EtcdForcePolicy.DamagedDiskStartsOnlyWithoutAnIntactOne`.
- **Cost:** An intact disk that is too old to help must be moved away first.
