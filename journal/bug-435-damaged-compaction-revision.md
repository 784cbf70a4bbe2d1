# Bug 435: one member's damaged compaction revision stops the cluster (open)

- **Found by:** A model tester.
- **Symptom:** With one bit of `finishedCompactRev` flipped on one of three members, restarted coordinators failed to
  lead for the 40 s observed. No loss was seen.
- **Cause:** From the code: the disk check ignores that field, and only members with lower revisions are replaced.
- **Fix:** None was tried.
- **Tests:** `operations/damaged_compaction_revision_stops_cluster.py`, an expected failure.
  It can pass, when the member is replaced first.
