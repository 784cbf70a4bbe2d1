# Bug 152: a damaged job's files were never copied again

Found by a model tester. It was read in the code: the files of a job without an intact record were kept, but not
repaired, and kept their workers from being drained.

**Cause.** Their sizes and checksums were in the lost record, so replication skipped the job.

**Fix.** A reference with only a name matches any file that is valid under that name, whose headers are bound to it. The
leader replicates all files of such a job that way, between workers of its own release, since an earlier one would
discard its copy.

**Test.** `ReplicationTest.TheFilesOfADamagedJobAreCopiedAgain`, `FileStoreTest.ANameAloneSelectsAValidFile`. It was not
run with a real damaged database.
