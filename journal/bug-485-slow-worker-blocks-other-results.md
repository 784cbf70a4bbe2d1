# Bug 485 (open): slow reads from one worker keep other users' finished jobs `running`

- **Found by:** A model tester.
- **Symptom:** One worker's link sends 2 Mbit/s, and it holds results of about 3 MB of one user's batch. Another user's
  job on a healthy worker is still `running`, with an empty message, 60 s after its last step. Without the limit it ends
  within 1 s. No data is lost.
- **Cause:** `Leader::run_update_loop` posts the tasks of all jobs with files to one FIFO pool of four threads. The slow
  reads advance, so `TransferTimeouts` records nothing against that worker.
- **Rejected, without an implementation:**
  - A minimum transfer rate. A transfer that advances has no deadline, and the slow worker may hold the only copy.
  - More threads. The pool bounds the leader's memory for results, and a larger batch would occupy them too.
  - A limit of tasks for each user. The same user's other jobs, or the batches of several users, would still wait.
- **Left to try:** A limit of concurrent tasks for each source worker, and a message for a job whose task is queued. A
  task selects its holders only while it runs, so this needs a queue to which a task can return.
- **Test:** `tests/faults/capacity/slow_worker_blocks_other_results.py`, a slow expected failure.
