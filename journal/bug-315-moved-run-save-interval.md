# Bug 315: a moved run restarted its save interval

- **Found by:** A model tester.
- **Symptom:** With a drain every 45 s, a run had no saved layer after 140 s, and a crash restarted it at layer 0.
- **Cause:** A member that joined in a resize started its schedule at the present time and layer, and the members that
  knew the last save had left.
- **Fix:** In a resize, rank 0 sends the layer and the age of its last save to the joining members.
- **Tests:** `WorkerTest.AMovedRunKeepsTheTimeOfItsLastSave`, and the slow
  `tests/faults/storage/moved_run_postpones_its_save.py`.
- **Cost:** One more broadcast of 16 bytes in each resize.
