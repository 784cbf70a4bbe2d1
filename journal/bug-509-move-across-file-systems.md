# Bug 509 (open): etcd confirms jobs into deleted files after a move across file systems

- **Found by:** A model tester.
- **Symptom:** `mv` took `data_directory` to another file system while three machines ran, against the manual. The jobs
  that they confirmed afterwards were missing at the next start.
- **Cause:** Such a move copies the files and deletes them. The members keep the deleted ones open.
- **Tests:** `tests/faults/operations/move_across_file_systems_loses_jobs.py`, a slow expected failure.
