# Bug 1142: a job file of 17 MiB restarts an attempt on 36 workers

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A job file of 16 MiB or more goes to 33 workers at a time, and a worker that waits for 10 s restarts the
  attempt. 36 workers of one attempt fetch the file at 300 Mbit/s in total.
- **In 0.7.0,** on a loaded machine, the job succeeded only after a recovery.
- **Cause:** A request waited for admission for up to 30 s in silence, but the worker's timeout is 10 s. The leader also paused
  the job after 20 s with a message about the MTU, although the transfers advanced.
- **Fix:** After 4 s without admission the leader responds with status 429, and the worker asks again without a limit. A link
  that loses large packets still times out, since its request is admitted. Each response that advances beyond 8 MiB, more
  than socket buffers hold, restarts the 20 s.
- **A second cause** showed with the link from the file's holders to the leader limited to 150 Mbit/s (`--slow-holders`): 7
  recoveries and a pause. 33 transfers each fetched a slice of 8 MiB before sending a byte, which takes 15 s at that rate. The
  leader now relays seven files at a time, apart from the job files in etcd. The job then succeeds after 52 s without a recovery.
  A member that has received the file also restarts the 20 s of the others.
- **Limit:** The leader reads the file again for each worker, and needs about 50 Mbit/s from the holders.
- **Rejected, without an implementation:** Probing the leader during the silence, as clients do, since small probes pass a link
  with a wrong MTU.
- **Result:** The script's job succeeds after 37 s without a recovery.
- **Cost:** A waiting worker sends a request every 4 s. Seven slow receivers delay other jobs whose files are on workers.
- **Tests:** `WorkerSessionTest.JobTextIsRequestedAgainWhileTheLeaderIsBusy`,
  `StallTest.MembersThatWaitForAnAdvancingJobFileAreNotStalled`,
  `StallTest.AMemberThatReceivesTheJobFileRestartsTheTimeoutOfTheOthers`, and the slow `large_job_file_restarts_wide_attempt.py`.
