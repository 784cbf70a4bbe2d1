# Bug 9: damage to a record of 0.2.0 spread in the upgrade

**Symptom.** A model tester found it. A delivered result was lost.

**Cause.** The check before a join read each peer alone, and such a record has no checksum.

**Fix.** The own disk and another peer outvote the Raft leader, which then hands over, or has the record rewritten. An
upgraded member also keeps its disk.

**Tests.** operations/damage_of_0_2_0_spreads_in_upgrade.

**Cost.** None. With an empty disk there is no third copy, as guarantees.md says.
