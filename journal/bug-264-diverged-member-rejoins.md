# Bug 264: a diverged etcd member rejoined after 500 leader terms

- **Found by:** A model tester.
- **Symptom:** A member with a confirmed job that the others lacked joined them, and its data moved to `replaced-N`.
- **Cause:** The history has 500 terms. For an earlier write `check_inclusion` was inconclusive, and `is_disk_included`
  compared only revisions. The checks of a start without a quorum, a running member and a snapshot passed too.
- **Fix:** A write that precedes a history of the maximum length counts as missing, in all those checks. A verdict stored
  in the member's directory was rejected, since a member that is off during those terms has none.
- **Tests:** `TransactionHistoryTest.HistoryIsBoundedAndItsTruncationDoesNotHideALostWrite`, and the slow
  `tests/faults/operations/diverged_member_rejoins_after_500_terms.py`. A variant whose member was off for all terms and
  returned in a start without a quorum was run once: it failed before the fix, and passed with it.
- **Cost:** A member that has merely missed over 500 terms stays out too, until its directory is moved away. A shorter
  history, after a leader of an earlier release or the loss of that record on all members, is still compared by revisions.
