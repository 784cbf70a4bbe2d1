# Bug 1620: after a disk had been full, saved layers kept losing their copy in its failure domain

- **Found by:** A model tester, in the fix of bug 1135. 0.8.0 has it too.
- **Symptom:** The only disk of one rack was full for one save, and was then emptied. For the rest of the attempt, each file was
  deleted there and copied back three times a second. When the other rack was destroyed, the saved layer was lost.
- **Cause:** `lacks_disk_space` lasts as long as the attempt, and so did the leader's `is_full`. Layers
  [left a full disk](full-disks.md) without regard to domains, and the copy for a second domain could go to a full disk.
- **Fix:** A disk stays full only while a write fails, or until it has space for eight of the member's files. A layer's replacement
  copy is ranked without the full disk, and that disk keeps its copy while the others are in one domain and another has space.
  A full disk gets no copy beyond `checkpoint.copies`.
- **Second fix (bug 1624):** The first limit was 180 bytes for each term, or 25 files in a model tester's job. A disk with space for five
  whole layers kept none.
- **Limit:** If all disks of the other domains are full in that sense, a layer still moves into one domain, which `workers` reports.
- **Tests:** `DiskPressureTest.ALayerMovesWithinTheDomainOfTheFullDisk` and `AFullDiskGetsNoCopyBackUntilItIsEmptied`, and the slow
  `capacity/full_disk_loses_failure_domain.py`.
