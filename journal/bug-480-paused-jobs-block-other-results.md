# Bug 480 (fixed): paused jobs kept other jobs `running`

- **Found by:** A model tester.
- **Symptom:** The data port between the leader's machine and the workers dropped its packets, and one user had 100 jobs with
  results above 32 KiB. 40 s after its last step, another user's tiny job was still `running` without a message, as were 40
  of the 100.
- **Cause:** All jobs' results were written by four threads with one queue. Each try of a job that needed an unreachable
  worker held a thread for 3 s, so the time in the queue grew with the number of such jobs.
- **Fix:** Jobs whose blobs are all in etcd have four threads of their own. For the others, the leader records the workers
  whose last transfer timed out, and a task that has been queued for over 4 s fails at once for those workers, which pauses
  its job. Tasks at the head of a short queue still try them. If eight workers have timed out, a task that has been queued
  for 10 s skips all workers, since finding each timeout in a large cluster would take minutes.
- **Tests:** `tests/faults/capacity/paused_jobs_block_other_results.py` failed before. Now all jobs have succeeded or paused
  after 5 s, and the paused ones succeed once the links work. The rule for eight workers has only a unit test, in
  `transfer_timeouts_test.cc`.
- **Cost:** Four more threads in the leader, each of which can hold a result writer of up to 64 MiB. Behind a long queue, a job
  can stay paused although its worker is reachable again, for up to 15 s plus 3 s for each worker that has timed out.
- **Rejected, without an implementation:** A separate queue for retries, since the first tries of 100 jobs alone take 75 s.
