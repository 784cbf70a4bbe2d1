# Bug 482 (fixed): uploads to a worker with a wrong MTU kept jobs `running`

- **Found by:** A model tester.
- **Symptom:** One of five workers dropped incoming jumbo frames. Of 24 jobs with results above 512 KiB, some were still
  `running` without a message 35 s after their last step.
- **Cause:** Once it was connected, an upload waited for 27 s, the time that a slow disk may take, also if its packets were
  lost. Each such upload held one of the leader's four task threads.
- **Fix:** An upload fails after five consecutive TCP retransmission timeouts (bug 484), 6 s in a local network, and goes to the next
  worker. A slow disk closes the receive window instead, which causes no retransmission. As for bug 480, delayed tasks then
  skip that worker.
- **Test:** `tests/faults/capacity/blocked_uploads_stall_jobs.py` failed before, and also with only the fix of bug 480.
- **Cost:** An interruption of a link for 6 s now ends an upload, which is repeated. The worker is not isolated, so each upload
  that selects it still loses 6 s.
