# Bug 104: a job that crashed its worker was retried without limit

Found by a model tester. One job crashed workers 50 times in 90 s, and another user's job never advanced.

**Cause.** A lost worker never counted against a job, and pilots were ordered again at once.

**Fix.** Counting lost workers would fail jobs for reboots and kills, so a worker keeps evidence in `crash-record`: a
fatal signal with the name of its thread, which holds the job id and is inherited by the engine's threads, and the
kernel's count of OOM kills. Its next process reports that. A crash counts against the job of that thread, or else
against a job that was alone on the worker. A job that was twice among several gets its workers to itself. Three crashes
without passing the highest step fail the job, if they were on two machines or there is no other; a worker with two of
them is isolated so that another is tried. A job involved in a crash gets no further pilot.

**Test.** `tests/faults/recovery/crashing_job_is_retried_without_limit.py`, `CrashTest`, `CrashRecordTest`,
`tests/cluster/test_crashing_job.py`, `tests/faults/recovery/new_leader_forgets_crash_count.py`.

**Cost.** The file `crash-record`, and an optional heartbeat field. Runs beside a suspected job lose their unsaved work.
The job's record has the counts as `crashes`, which costs a write for each crash. A crash that a worker reports to another
leader than the one that knew its attempts is not counted. A SIGKILL from a user-space OOM daemon looks like an
operator's, and is not counted.
