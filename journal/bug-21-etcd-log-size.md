# Bug 21: etcd's log and memory grew with the bytes written

**Symptom.** A model tester found it. 900 large jobs left 513 MB of log, and 1,100 left 1,041 MB of memory.

**Cause.** etcd counts entries, not bytes, and always keeps the last 5,000 in memory.

**Fix.** A snapshot follows every 1,000 entries, two segments are kept, and the leader appends empty entries so that the
mean entry has at most 32 KiB. The script now ends with 192 MB of log and 454 MB of anonymous memory (one run). A lower
limit for blobs was rejected, since more submissions would need two workers.

**Tests.** operations/etcd_log_exceeds_documented_size (slow); test_etcd_storage.py.

**Cost.** 32 concurrent small writes for each MiB. The manual's 128 MB was below etcd's minimum with two segments, and
is now 192 MB. With etcd 3.6 the snapshot count stays at 10,000.
