# Bug 36: A wrong clock repeated a deleted job's revision

**Symptom.** A model tester found it. Under a leader whose clock was behind, a reused request id got the deleted job's
values from a worker's cache.

**Cause.** The number was the maximum of the clock and the last existing number plus 1, so a deletion freed it.

**Fix.** Numbers come from the leader term and a counter (`unique_numbers.cc`). A leader that uses over 2^19 of them
reserves further terms ahead, which epochs had lacked too.

**Tests.** recovery/slow_clock_gives_deleted_jobs_values; `UniqueNumbersTest`.

**Cost.** `reserved_term` in the cluster's record.
