# Bug 1500: removed terms counted against the index ceiling under the layer rule

- **Found by:** A model tester, in 0.8.0.
- **Symptom:** A job with a peak of 1,242,032 stored terms was refused under a ceiling of 1,552,540. `resume` without a change succeeded.
- **Cause:** A removed term keeps its slot until the store is rebuilt. That happened at 1.5 slots for each term, whatever the limits.
- **Fix:** All workers compact their stores if one has over a tenth of absent terms, and twice its last period's new slots would exceed its
  index ceiling or its memory. The map stays.
- **Cost:** A compaction also discards the cached entries. It happens only near a limit.
- **Limit:** A job within about a tenth of a limit can still be refused, and `required_count` counts those slots.
- **Tests:** `RemovedTermsYieldToTheIndexCeiling`, and the slow `removed_terms_exceed_index_ceiling.py`. No test has the memory condition alone.
