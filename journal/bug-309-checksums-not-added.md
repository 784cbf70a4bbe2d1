# Bug 309: records of 0.2.0 could stay without checksums

- **Found by:** A failure of a test.
- **Symptom:** `test_records_without_checksums_are_decided_by_majority` timed out once on a loaded machine.
- **Cause:** From the code, since no log remained: a conflicting write postponed the checksums for an hour, and one read
  that only one member had answered prevented them for the leader's whole term.
- **Fix:** Only the reads during a scrub count, and a scrub that leaves a record without a checksum is repeated after 10
  s.
- **Tests:** `test_checksums_are_added_after_a_conflicting_write`. The slow members have no test.
- **Cost:** Those repetitions read all records.
