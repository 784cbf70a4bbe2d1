# Bug 1019: a drained worker had the last copy of files without a record

- **Found by:** A model tester.
- **Symptom:** After `catalog accept`, both holders of a later job's operator were drained and removed. When the latest etcd
  data was found, none of its four files remained.
- **Cause:** A drain ignored all unknown files, since most are abandoned uploads.
- **Fix:** Those of a term with missing writes are copied off a draining worker, and it waits for them.
- **Limit:** They are not copied after the loss of a disk.
- **Test:** `CatalogTest.FilesOfMissingWritesLeaveADrainingWorker`, and the slow `operations/drained_worker_has_last_unknown_file.py`.
