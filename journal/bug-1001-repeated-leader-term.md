# Bug 1001: a leader on outdated records repeated the term of the missing writes

- **Found by:** A model, by reading, and independently a model tester.
- **Symptom:** An earlier leader's clock was 8 h ahead. After a start from outdated etcd data and `catalog accept`, the leader
  deleted the later results' files, and the nightly backup dropped their last copy.
- **Cause:** While the stored term exceeds the clock, the next term is that plus one in both histories. The leader took the
  other history's files for its own abandoned ones, and its larger write count for proof that it had their writes.
- **Fix:** Write counts start at a random origin, and versions with different origins include each other in no case. No file of
  a term with missing writes is deleted without a tombstone. `catalog accept` ends such a term, and the next is above it.
- **Rejected:** A random step between terms. It moves the terms ever further ahead of the clock, on which restores rely, and
  running workers reject the lower of two terms.
- **Tests:** `CatalogTest.KeepsLaterResultsWhoseTerm*` and `MoreWritesInARepeatedTermDoNotHideTheMissingOnes`.
- **Cost:** Two origins are equal with a probability of 2^-23. The acceptance of a repeated term causes one election.
