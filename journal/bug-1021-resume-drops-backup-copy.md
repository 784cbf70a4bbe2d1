# Bug 1021: after `resume`, a backup drops its copy of a lost operator (open)

- **Found by:** A model tester.
- **Symptom:** Both holders of a previous result's operator lost their disks, and the job was resumed. The next backup deleted
  its intact copy.
- **Cause:** `resume` removes the lost reference without a trace, so the backup takes it for a replacement.
- **Not tried:** A mark in the record until the next success, for which the backup keeps its previous entry.
- **Test:** An expected failure in `test_open_losses.py`.
