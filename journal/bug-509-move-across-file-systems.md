# Bug 509 (open): etcd confirms jobs into deleted files after a move across file systems

- **Found by:** A model tester.
- **Symptom:** `mv` took `data_directory` to another file system while three machines ran, against the manual. The jobs
  that they confirmed afterwards were missing at the next start.
- **Cause:** Such a move copies the files and deletes them. The members keep the deleted ones open.
- **Tried, and reverted:** At its health check, a supervisor whose member held a deleted `member/wal` raised etcd's `NOSPACE`
  alarm, if all members ran without data at their paths. That was to refuse writes and keep reads, and to store the alarm
  only in deleted files. It was run twice on three machines whose etcd directories were removed, and an empty cluster had
  replaced the earlier job both times. In the run whose logs were read, two members panicked after the alarm. Without the
  change, that job was readable after 10 s in both runs, and a rolling restart at that point kept it.
  A submission right after the removal was
  still confirmed, so polling also leaves a window.
- **Also observed:** Without the change, all members exited 30 s after their start (`failed to purge wal file` or
  `snap file`). So no read-only state on deleted files can last.
- **Left to try:** Copy the open files from `/proc/PID/fd` before etcd exits, and mark the moved directory as outdated.
- **Tests:** `tests/faults/operations/move_across_file_systems_loses_jobs.py`, a slow expected failure.
