# Bug 298: late workers made a sweep recompute its finished points

- **Found by:** A model tester.
- **Symptom:** After a power loss, the workers started 20 s after the coordinators, and all saved points were computed
  again.
- **Cause:** The runs of a batch that is missing for 10 s are recomputed, and the batch was never read again.
- **Fix:** The leader remembers the missing batches, and loads them when a worker has them. A first version tried that
  only once, which a second model tester defeated with holders that were registered but unreachable.
- **Tests:** `late_workers_discard_finished_points.py` and `unreachable_holders_discard_finished_points.py` in
  `tests/faults/storage`.
- **Cost:** Points are recomputed until their batch is loaded, and then cancelled.
