# Bug 1623: dropped reports leave unknown files after a change of leader

**Open.** No fix has been tried. The fix of bug 1130 introduced it, and stays, since that bug refused jobs that fit.

- **Found by:** A model tester, before 0.9.0.
- **Symptom:** A sweep with `keep_operator` runs on workers of 128 MiB while its second worker is down, and the leader is
  lost. About 120 of 200 points are computed again. The result is right, but their first files stay as unknown ones.
- **Cause:** No batch can save an outcome that waits for a copy, so the worker reaches its limit and drops reports. The new
  leader does not adopt those attempts, and no tombstone covers their final files.
- **Possible fix:** The leader starts no run of a job with such outcomes while a worker sets `requests_outcome_save`.
- **Test:** `dropped_reports_leave_unknown_files.py`, a slow expected failure.
