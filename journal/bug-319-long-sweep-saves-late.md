# Bug 319: a long sweep saved its finished points ever more rarely

- **Found by:** A model tester.
- **Symptom:** After about 175 batches, a kill of all processes lost all 30 points of the last 65 s.
- **Cause:** The interval between saves grew by 0.5 s with each batch, without a limit, to keep the job's record small.
- **Fix:** The interval stops at 20 s. With that alone, a record would reach etcd's request limit within days, so from then
  on a save replaces the last batch by a longer one, up to 4 MiB. The format is unchanged. After a failed task or a change
  of leader, a new batch begins. The script then lost the last 4 of 38 points.
- **Tests:** `RunOutcomesTest`, and `long_sweep_saves_points_late.py` and `extended_batch_keeps_its_points.py` in
  `tests/faults/storage`.
- **Cost:** From its 38th batch on, a sweep reads and rewrites up to 4 MiB every 20 s, and up to 512 KiB of that in etcd.
