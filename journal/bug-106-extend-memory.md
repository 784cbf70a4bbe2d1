# Bug 106: Concurrent `extend` requests exceeded the leader's memory limits

**Symptom.** A model tester found it. 150 requests for a job of 3.9 MiB passed 3,300 MiB.

**Cause.** Each built a JSON tree outside every limit, and kept it while it waited for the parser.

**Fix.** The text is edited without a tree, under a limit of its own, and a request whose job has changed while it
waited ends before it reads. The script's peak is now 407 MiB. `extend` and `resume` also observe the limit of active
jobs.

**Tests.** clients/concurrent_extend_exhausts_coordinator_memory.

**Cost.** None.
