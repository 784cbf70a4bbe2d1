# Bug 152: a damaged job's files were never copied again

Found by a model tester. It was read in the code: the files of a job without an intact record were kept, but not
repaired, and kept their workers from being drained.

**Cause.** Their sizes and checksums were in the lost record, so replication skipped the job.

**Fix.** A reference with only a name matches any file that is valid under that name, whose headers are bound to it. The
leader replicates all files of such a job that way, between workers of its own release, since an earlier one would
discard its copy.

**Test.** `test_files_of_a_job_with_a_damaged_record_are_copied_again` in `tests/cluster/test_job_storage.py`,
`ReplicationTest.TheFilesOfADamagedJobAreCopiedAgain`, `FileStoreTest.ANameAloneSelectsAValidFile`.
