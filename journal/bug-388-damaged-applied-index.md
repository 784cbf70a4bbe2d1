# Bug 388: one member's damaged applied index stopped the cluster

- **Found by:** A model tester, by flipping random bits.
- **Symptom:** After a cold start, every request got status 503 although two machines were intact.
- **Cause:** No checksum covers `consistent_index`. With a raised one, etcd votes and serves reads, but applies no write.
- **Fix:** An applied index beyond the log's last entry or snapshot counts as damage, so the member is replaced.
- **Test:** `tests/faults/operations/damaged_applied_index_stops_cluster.py`.
- **Cost:** A member whose database was synced before its log, at a power loss, is replaced too.
