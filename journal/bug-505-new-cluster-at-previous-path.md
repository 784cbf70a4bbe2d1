# Bug 505: a new local cluster at the previous path of a running one

- **Found by:** A model tester, in the fix of bug 466.
- **Symptom:** After `mv demo demo-old` beside a running cluster, `cluster up` in `demo` fails, or `cluster down` in
  `demo-old` exits with 0 and stops nothing.
- **Cause:** `LockedDirectory::get_checked_path` follows the previous path once it exists again, and
  `forget_foreign_processes` takes the renamed directory for a copy.
- **Rejected, without an implementation:** A fix in the worker. The worker would have to tell another cluster's directory from a replaced disk,
  which it must follow, and `cluster.json` would need an id like that of bug 501.
- **Fix:** Both symptoms came from identifying a daemon by the path with which it was started. The descriptor of its log follows a
  rename, but not a copy, and now decides. `cluster up` at the previous path first stops the renamed cluster, whose workers could
  write nothing, and says so.
- **Test:** `tests/faults/operations/new_cluster_at_previous_path_of_renamed_one.py`.
