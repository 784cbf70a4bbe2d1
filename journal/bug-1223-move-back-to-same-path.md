# Bug 1223: a move of a running local cluster that ends at the same path loses writes

- **Found by:** A model, as the cost of bug 1220's fix.
- **Symptom:** The directory is copied, a job ends, the directory is deleted, and the copy is renamed or mounted to its path.
  After `cluster up` the job is missing. A new path, or a symbolic link to it, keeps the job.
- **Cause:** The restore of a snapshot takes the same steps, and an import of the later writes would undo it. So the path decided.
- **Fix:** The later writes survive in the retention directory of [bug 509](bug-509-move-across-file-systems.md), and the jobs'
  records decide instead of the path:

| The later writes | `cluster up` |
|---|---|
| Keep each finished job of the copy unchanged, and each active one | imports them, which removes nothing that a restore could be for |
| Only delete jobs | keeps the copy, as a restore |
| Both add and remove or change jobs | keeps both, and fails with the two remedies |

- **Rejected:** Always importing undoes restores (bug 1220). Always refusing makes both plain cases manual.
- **Cost:** A snapshot that replaces a cluster without `cluster down` no longer discards later jobs.
- **Limit:** That of bug 509. Without a retention directory the copy is a restored backup, as before.
- **Tests:** `test_moved_directories.py` has each row, and `operations/move_back_to_same_path_loses_job.py` the first case.
