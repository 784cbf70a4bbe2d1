# Bug 1341: an old backup imports later records without their files

- **Found by:** A model tester of the fix of [bug 509](bug-509-move-across-file-systems.md), before its release.
- **Symptom:** A stopped local cluster was copied. It then ran, archived the copy's job, and was restarted. A `tar` read it, and it was deleted
  without `cluster down`. `cluster up` in the restored copy advised deleting `etcd-*/member` to continue with the later writes. After that,
  the job had lost its input and result, which the copy had contained.
- **Cause:** The retention directory had all of etcd's records, but only the workers' files since the last `cluster up`. A copy from before that
  start lacks the files in between.
- **Fix:** The coordinators link all of the workers' files.
- **Cost:** After a copy of a running cluster, a deletion without `cluster down` leaves all its data in the retention directory.
- **Test:** `test_backup_of_an_earlier_start_imports_the_files_of_later_jobs`.
