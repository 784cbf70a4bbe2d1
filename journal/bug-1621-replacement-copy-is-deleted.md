# Bug 1621: the copies that were to relieve two full disks were deleted as surplus

- **Found by:** A model tester, in the fix of bug 1135. No release has it.
- **Symptom:** Both holders of a saved layer had full disks. One file was copied and deleted 1,537 times in 75 s, no later layer was
  saved, and the job stayed paused beside two empty disks.
- **Cause:** A layer leaves full disks by one copy at a time. After the first, the file had three copies, and the new one was the
  surplus one, since it had two neighbors.
- **Fix:** Such a file loses no copy until those on the full disks can go.
- **Tests:** `DiskPressureTest.ALayerLeavesTwoFullDisksThatHoldBothCopies`, and the slow
  `capacity/replacement_copy_is_deleted_as_surplus.py`.
