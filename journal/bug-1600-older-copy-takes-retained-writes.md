# Bug 1600: `cluster down` in an older copy takes a moved cluster's last writes

- **Found by:** A model, in the fix of [bug 509](bug-509-move-across-file-systems.md).
- **Symptom:** A running local cluster was copied to `older`, and later moved to another file system while a job ended. After
  `cluster down` in `older`, `cluster up` in the new directory lacked that job. The deletion of `older` would have lost it.
- **Cause:** The first copy that imported the retention directory also removed it, although no command knows all copies.
- **Fix:** An import removes nothing. Only a start at the original's path does, since that copy replaces the original and reuses
  the directory's name. Any other start warns that the directory remains.
- **Cost:** After a move of a running cluster, its data keeps its space on the previous file system until the user deletes
  `DIRECTORY.retained-PORT`.
- **Test:** `test_older_copy_takes_no_writes_from_a_moved_cluster`. The test of a crash after a move had asserted that the start
  removes the directory. It now asserts the warning, and that the job is whole after the directory's deletion.

| Option | Outcome |
|---|---|
| Only `cluster up` removes it | Loses the job if the user starts the backup to look at it, and deletes it afterwards |
| Record which copy has imported it, and refuse the others | The same loss, with a message |
| Only the latest copy removes it | The coordinators would have to number the reads of the sentinel, and a restored archive is newer than its contents |
