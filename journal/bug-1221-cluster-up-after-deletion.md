# Bug 1221: `cluster up` failed at the path of a deleted cluster

- **Found by:** A model tester. 0.6.0 has it too.
- **Symptom:** After `rm -rf` of a running local cluster, `cluster up` failed with "another worker is using the directory".
- **Cause:** The previous workers create and lock their directories again. Without a `cluster.json`, nothing looked for them.
- **Fix:** For a new cluster, `cluster up` first kills the daemons that name its path, and whose log below it has been deleted.
- **Limit:** After a move to another file system they look the same, and have the only copy of the writes during that move.
  So the manual says to start no cluster at the previous path before the moved one has been restarted.
- **Test:** `operations/new_cluster_at_path_of_deleted_one.py`.
