# Bug 23: one error ended the verification of a disk

Found by a model tester. On a read-only or unreadable file system at most one bad file was rejected, and the others
counted.

**Cause.** The scrub postponed all files by a day before it read any, and caught only `InvalidFile`.

**Fix.** A file stays due until it has a verdict. Every error but a lack of descriptors or memory makes it unreadable,
and a failed unlink throws nothing.

**Test.** `tests/faults/storage/scrub_error_skips_remaining_files.py`,
`FileStoreTest.NoErrorEndsAScrubOrLeavesABadCopyInTheInventory`.
