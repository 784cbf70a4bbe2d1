# Bug 1021: after `resume` of lost data, the next backup deleted its last copy

- **Found by:** A model tester.
- **Symptom:** Both workers lost their disks, and a cancelled extension was resumed. The next backup exited with 0, and deleted the
  intact files of the previous result's operator, although the job had not succeeded again.
- **Cause:** `resume` removes the references to lost files, and the backup took the smaller record for an ordinary update.
- **Fix:** Nothing else removes a result or its operators before a job's next success. So the command compares the stored and the
  current records by revision. If a part is missing, it keeps the stored entry, completes the backup, names the job, and exits
  with 1. A later success replaces the entry, and a later refusal replaces a refusal.
- **Rejected:** A mark in the job's record, which cannot tell whether this directory has the lost data.
- **Cost:** Each backup reads the previous catalog once more, and holds a few numbers for each job. Until such a job succeeds, its
  entry lacks later changes, and the command needs `--exclude` to exit with 0.
- **Limit:** Lost finished runs of a job without a result are not compared, since the job recomputes them.
- **Test:** `tests/faults/storage/backup_drops_operator_after_resume.py`.
