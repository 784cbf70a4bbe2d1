# Bug 542: a write that etcd never accepts blocks all later ones

- **Found by:** A model's review of the assumptions about etcd.
- **Cause:** The leader repeated every failed transaction without end, also one above etcd's limits.
- **Fix:** Such an error ends the term. The write was never confirmed, and the next leader starts from what etcd holds.
  Skipping only that write was rejected, since the leader's state and its later writes depend on it.
- **Limit:** A job that produces the same write again ends each term, so records must stay below the limits in any case.
- **Test:** `test_write_that_etcd_never_accepts_blocks_no_later_one`.
