# Bug 34: A job continued from a deleted job's manifests

**Symptom.** A model tester found it. After a leader's crash in `delete`, a job with the same request id succeeded with
the deleted job's values.

**Cause.** Manifests were found by job id alone, and a deletion spans several transactions.

**Fix.** `add_job` deletes every manifest of the id before it stores the record. Each manifest names the job's
`first_revision`, and both readers (`can_continue_from`, `find_kept_operator`) check it.

**Tests.** storage/resubmitted_job_returns_deleted_values;
`JobLifecycleTest.AJobWithADeletedJobsIdInheritsNeitherNumbersNorManifests`.

**Cost.** Record version 4.
