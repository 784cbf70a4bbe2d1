# Bug 1018: a copy on a full disk was truncated without an error

- **Found by:** A model tester. The rebuild failed in 0.6.0 too.
- **Symptom:** A rebuild of etcd replaced a database of 372,736 bytes by 114,688 of them. A worker restored 3.1 of a deleted
  file's 8.7 MB, and closed the original.
- **Cause:** `std::filesystem::copy_file` of libstdc++ 12 reports success after a short write.
- **Fix:** All five copies go through `copy_whole_file`, which compares the sizes. A deleted file stays open while its copy fails.
- **Test:** `operations/rebuild_truncates_etcd_database.py`.
