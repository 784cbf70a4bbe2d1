# Bug 435: one member's damaged compaction revision stops the cluster

- **Found by:** A model tester.
- **Symptom:** With one bit of `finishedCompactRev` flipped on one of three members, restarted coordinators failed to
  lead for the 40 s observed. No loss was seen. A learner that received such a database as a snapshot never voted.
- **Cause:** When etcd opens a database, it raises the store's revision to that field. The member then gives the leader
  key another creation revision than the others do, so a coordinator that read it there lost its term at once. The disk
  check ignored the field, the leader replaced only members with lower revisions, and the learner check took a higher
  revision for an equal one, and then waited for voters to serve it.
- **Fix:** The disk check requires `finishedCompactRev <= scheduledCompactRev`, which etcd writes first. A snapshot
  bypasses that check, so the leader also removes a member whose revision exceeds two later linearizable reads of the
  others, unless those lack one of its transactions. A learner whose revision exceeds such reads of all voters joins
  again from another Raft leader.
- **Rejected:** Removing any member above the median revision. If two members skip writes, the third has the only copy.
- **Cost:** Two more reads of each member after one has missed a repeated read.
- **Tests:** `operations/damaged_compaction_revision_stops_cluster.py`, and in `tests/cluster/test_live_etcd_damage.py`
  `test_damaged_compaction_revision_fails_the_disk_check`, `test_member_with_an_excess_revision_is_replaced` and
  `test_learner_with_an_excess_revision_joins_again`. All three failed without the fix. A first version of the second
  passed without it: coordinators that start together with the member prefer another one, and the member is then
  replaced for the writes that it skips.
