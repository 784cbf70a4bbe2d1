# Bug 37: Two jobs shared a sequence number

**Symptom.** A model tester found it. With a clock that was behind, `jobs --all` omitted accepted jobs for good.

**Cause.** As in bug 36, while the finished jobs were still loading. The listing's index held one job for each number.

**Fix.** That of bug 36. Stored duplicates get the next free number when they are loaded.

**Tests.** recovery/duplicate_sequence_number_hides_job; `JobLifecycleTest.StoredJobsWithOneSequenceNumberAreAllListed`.

**Cost.** None.
