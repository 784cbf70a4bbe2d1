# Bug 540: the removal of a damaged etcd member ends the quorum

- **Found by:** A model's review of the assumptions about etcd.
- **Symptom:** With two of five members down, the leader removed a third for a damaged record. Two of four voters remained.
- **Cause:** Two intact responses were taken for a quorum, and `--strict-reconfig-check=false` also disables etcd's check of
  removals.
- **Fix:** `check_quorum_without_member` precedes both removals of a coordinator. If it fails, the record is rewritten.
  Supervisors remove only members that do not respond, which cannot end a quorum.
- **Wrong guess:** The first version did not count members that the leader had excluded as damaged, although they vote. With two
  of them, neither was removed (`test_majority_that_skips_writes_does_not_outvote_the_complete_member`).
- **Rejected:** etcd's own check. It delays the addition of a learner by 5 s, and refuses it while any voter is down.
- **Test:** `removal_of_damaged_member_ends_quorum.py`.
