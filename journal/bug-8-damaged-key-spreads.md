# Bug 8: a flipped key bit spread by snapshot, and the good disk was erased

**Symptom.** A model tester found it. A delivered result was lost in a restart in turn.

**Cause.** The check before a join looked for an intact value under the damaged key.

**Fix.** An intact disk is no longer erased. The check finds the original key by the checksum or on the own disk, and
restores it. The repair also stores a deletion on a member whose index lacks the damaged key: without it, each snapshot
of that member revived the key, which the learner's comparison of bug 1 revealed. A restored record's creation revision
no longer counts as a difference.

**Tests.** operations/damaged_key_spreads_by_snapshot; `PageVoteTest`, test_live_etcd_damage.py.

**Cost.** None.
