# Bug 32: a failed unlink was never retried

Found by a model tester. A deleted job's files stayed on the disks after 3 s of EIO.

**Cause.** The entry was erased before the unlink, and the scrub ignored other files.

**Fix.** The store remembers each failed unlink, also of temporary files and of a commit that failed after its rename,
and each scrub repeats them.

**Test.** `tests/faults/storage/failed_unlink_is_never_retried.py`,
`FileStoreTest.RepeatsFailedDeletionsAndRemovesTheFilesOfFailedCommits`.
