# Bug 821: a new leader kept a superseded layer until the attempt ended

**Symptom.** `lost_control_machine_stops_saves.py` failed once on a loaded machine. The disks held three layers, and no save completed.

**Cause.** The leader was lost between a commit and the deletion of the previous layer. Its successor takes each file of an adopted
attempt that no member has reported for a save in progress, and members report only their latest save.

**Fix.** An intermediate file whose name has a step before the committed one is not in progress.

**Test.** `SupersededLayerTest` in `adoption_test.cc` failed before the fix.
