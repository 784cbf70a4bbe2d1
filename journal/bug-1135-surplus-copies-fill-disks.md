# Bug 1135: copies from repairs and drains were never removed, and filled the disks

- **Found by:** Two model testers, in 0.6.0.
- **Symptom:** Two of four workers were down until the repairs had ended. The others' disks went from 324 to 583 of 600 MiB,
  and stayed so after the return, so a later job saved no layer. With disks 68% full, the third `drain --wait` of a round of
  maintenance did not end.
- **Cause:** `reconcile_job_files` only added copies.
- **Fix:** `surplus_copies.cc` selects `checkpoint.copies` holders, has each read and check its whole copy
  (`DesiredState::files_to_verify`), and then orders the other copies deleted. It starts at once if a holder has less free space
  than three times its memory, and otherwise after 30 s. Saved layers that leave a [full disk](full-disks.md) take the same
  path. They had relied on the inventories.

| Hazard | Rule |
|---|---|
| Two leaders each select another surplus copy | A worker starts a verification only without pending deletions, and then already rejects earlier leaders. So no earlier order can reach a retained copy |
| A damaged, deleted or hidden copy in an inventory | The verification opens the file by its path, and compares it with the record's size and checksum |
| An earlier verification | Each selection has new order numbers. It ends with any session of a retained holder |
| A retained copy is lost while the order is under way | The order is withdrawn. It may still arrive, so that copy counts for no drain and no `0 with missing copies` until it has been verified |
| Draining, stopping, isolated or unstable workers, failed disks, unverified files, workers of 0.8.0 | Their copies are neither retained nor deleted |
| An outdated catalog, a damaged record, an unknown file | Nothing is deleted |
| Failure domains | The surplus copy is the one with the most others on its machine, then in its domain, then among its neighbors. Free space only breaks ties |
| Readers | No deletion is ordered while the file is pinned or an attempt that restores it is starting. An export looks up the holders for each slice |

- **The script of the drains** still failed at 68%, for another reason. Since copies go to opposite workers, four disks form two pairs,
  here of 55 and 83%. The files of a drained disk of the first pair do not fit on the second, even before any surplus copy exists. That
  drain now names the cause. The script fills 45% instead, and requires that no third copy remains.
- **Tried:** Ranking free space before the neighbors on disks with less space than their worker's memory, for deletions and a drain's
  copies. It cannot help a first drain, and on nodes with small disks it would put both copies in one undeclared rack.
- **Rejected, without an implementation:**
  - Trusting `unverified_file_count`. A scrub reads an unchanged file only once a day, and proves nothing about pending orders.
  - A fixed order of workers, on which all leaders would agree. It would empty the same disks whatever their free space.
  - A check by the deleting worker. Two of them can each find the other's copy.
- **Limits:** A verification may read the page cache. Surplus copies on workers of 0.8.0 stay until their upgrade. Repairs during an
  outage can still fill the disks until the workers return. A drain moves no other worker's files to make space.
- **Cost:** Each retained copy is read once more, one file at a time on each worker. A layer leaves a full disk later by that time.
  The control protocol has two more fields.
- **Tests:** `SurplusCopiesTest`, `FileVerificationTest`, and the slow `capacity/repairs_fill_disks_permanently.py` and
  `operations/service_leaves_third_copies_that_block_drain.py`.
