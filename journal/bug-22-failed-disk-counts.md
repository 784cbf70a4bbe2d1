# Bug 22: a failed disk kept counting as a copy

Found by a model tester. A file system that gave EIO under a live worker was never repaired, and the next disk loss
destroyed a result.

**Cause.** Only a failed read of a file removed it from the count. The probe ignored errors, and so did a failed
listing.

**Fix.** Every 2 s the worker writes, syncs and reads a small file. If that or the listing fails for any reason but lack
of space, descriptors or memory, it reports `is_disk_failed`. The leader then counts none of its files, as for a hung
disk, but still tries them as sources, since a read-only disk may have the last copy. It isolates the worker if another
is usable. After the recovery, or a failed read or commit, all files are verified again.

**Test.** `tests/faults/storage/failed_disk_keeps_counting_as_copy.py`,
`ReplicationTest.CopiesOnAFailedOrHungDiskAreMadeAgain`,
`FileStoreTest.ReportsAFailedDiskAndVerifiesItsFilesAfterwards`.

**Cost.** One small sync every 2 s on each worker. A hang of 12 s starts repairs, and the extra copies stay. New
optional heartbeat fields.
