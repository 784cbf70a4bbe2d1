# Bug 620: a record that is damaged on the only responding member was dropped

**Found** by reading, while looking for the cause of a failure of bug 11's script ([CI steadiness](ci-steadiness.md)).

**Cause.** A read waits 2 s for a second member, and not at all for one that has been silent for that long. If the one
response had a damaged record, the new leader dropped it for its whole term, although two members had intact copies. A token
then stayed invalid, and by reading, a job was listed as failed and a run lost its checkpoint.

**Fix.** Such a read is repeated for up to 30 s if etcd has several voters. A linearizable read needs a quorum, so a second
voter is alive. Without the limit, a client port that stays unreachable would keep every coordinator from serving.

[Bug 1000](bug-1000-leader-trusts-one-member.md) replaced that limit by a resignation.

A first version also made the supervisors wait, which read each member separately on purpose.

**Test.** `install/damaged_member_responds_alone.py` listed 2 of 3 tokens in 3 of 3 runs before the fix.
