# Bug 441: a damaged tombstone passed the disk check

- **Found by:** A model tester, from the code.
- **Symptom:** After one flipped bit and a reduction to that machine, a revoked token was valid.
- **Cause:** etcd stores a deletion as a tombstone, which has a key but no checksum, and the check skipped those.
- **Fix:** A tombstone is damaged unless it has the suffix `t`, and its key exists at that revision. A compaction removes
  the earlier revisions first, so tombstones up to `scheduledCompactRev` are exempt from the second condition.
- **Not covered:** A flip into another existing key, or during a compaction, is found only by the leader's comparison
  of the members.
- **Tests:** `tests/faults/operations/damaged_tombstone_passes_disk_check.py`.
- **Cost:** The check holds a hash of each live key.
