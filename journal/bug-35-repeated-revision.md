# Bug 35: A confirmed restart got the result of an unconfirmed one

**Symptom.** A model tester found it. A leader without etcd started an `extend` or `resume`. The next leader gave
another text the same revision, and adopted the attempt or hit the worker's cache.

**Cause.** A restart incremented the revision, before it was durable.

**Fix.** A revision is a hash of a number from the leader term and of the job file's reference, so attempts, ended
attempts, pilots, caches and batches, which all compare it, tell the texts apart. A worker's cache also frees a job's
earlier revisions before it parses the next; it had kept them for 2 s, which could refuse an immediate `resume` for
memory (read in the code).

**Tests.** history/unconfirmed_extension_supplies_next_result; recovery/unconfirmed_resume_supplies_next_result;
`JobLifecycleTest.TheRevisionOfARestartThatNeverBecameDurableIsNotRepeated`.

**Cost.** Revisions in the log are no longer ordered.
