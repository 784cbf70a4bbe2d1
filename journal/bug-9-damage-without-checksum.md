# Bug 9: damage to a record of 0.2.0 spread in the upgrade

**Symptom.** A model tester found it. A delivered result was lost.

**Cause.** The check before a join read each peer alone, and such a record has no checksum.

**Fix.** The own disk and one peer outvote the other, and the record is written again. Only moving the Raft leadership
failed in 4 of 9 runs: a coordinator of 0.2.0 took over, read the damaged name, and deleted the blob as an orphan. It
can do that before the first upgraded supervisor runs, so that supervisor also restores such blobs from its disk.

**Tests.** operations/damage_of_0_2_0_spreads_in_upgrade.

**Cost.** With an empty disk there is no third copy, as guarantees.md says. A file that a leader of 0.2.0 has deleted from
the workers for the same reason cannot be restored.
