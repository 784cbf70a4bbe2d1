# Bug 1221: `cluster up` fails at the path of a cluster that was deleted while it ran

**Open.**

- **Found by:** A model tester. 0.6.0 has it too.
- **Symptom:** After `rm -rf` of a running local cluster, `cluster up` fails with "another worker is using the directory".
  `cluster down` recovers it.
- **Cause:** The previous workers create and lock their directories again. Without a `cluster.json`, nothing looks for them.
- **Tried, and undone:** `cluster up` first killed the daemons that name its path and whose log has been deleted. After a move to
  another file system they look the same, and the coordinators have the only copy of etcd's writes during that move. So the fix
  traded a failed start for a loss. In one run without it, the failed start left those coordinators alive.
- **Test:** `operations/new_cluster_at_path_of_deleted_one.py`, a slow expected failure.
