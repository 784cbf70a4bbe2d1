# Bug 236: copies of one active job blocked the saves of others

- **Found by:** A model tester, against the fix of bug 198.
- **Symptom:** A job of milliseconds waited over 45 s behind the 800 repairs of an active sweep, or behind its final saves.
- **Cause:** Only the files of ended jobs counted as repairs. All others were copied in the order of their names.
- **Fix:** Every file that a record names is a repair: it comes last, and at most 128 are ordered for each worker. Among
  pending saves, users take turns, and so do a user's jobs. The job of the script now takes 6 to 9 s.
- **Tests:** `tests/faults/storage/repair_of_active_sweep_delays_saves.py`, `CopyOrderTest`.
- **Cost:** The repair of an active job's saved layer no longer precedes those of ended jobs.
