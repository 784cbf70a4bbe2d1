# Bug 485: slow reads from one worker kept other users' finished jobs `running`

- **Found by:** A model tester.
- **Symptom:** One worker's link sends 2 Mbit/s, and it holds results of about 3 MB of one user's batch. Another user's
  job on a healthy worker was still `running`, with an empty message, 60 s after its last step. No data was lost.
- **Cause:** The tasks of all jobs with files went to one FIFO pool of four threads. The slow reads advance, so
  `TransferTimeouts` recorded nothing against that worker.
- **Fix:** `FileTaskQueue` starts these tasks. One that has run for 1 s is delayed, on the worker of its last transfer, and no
  longer counts toward the four, up to eight in all. A task that reads from a worker with two delayed tasks lets later ones pass.
  A job that has waited for 10 s says so. In the script, the other user's job now ended within 1 s of its last step.
- **Rejected, without an implementation:**
  - A minimum transfer rate. A transfer that advances has no deadline, and the slow worker may hold the only copy.
  - Only more threads. A larger batch would occupy them too.
  - A limit of tasks for each user. The same user's other jobs, or the batches of several users, would still wait.
  - A fixed limit for each source worker. Two sweeps with files on a slow and a healthy worker would block the healthy one.
- **Not built:** Assembling results on the workers, which would remove the leader's transfers altogether.
- **Second fix:** Four slow workers occupied all eight threads, and each thread that became free went to their next task. A worker
  with which one transfer has taken 5 s now counts as slow for 2 minutes, and tasks that read from such workers leave the last two
  threads to the others. Uploads avoid the [slow targets of copies](bug-1133-slow-worker-gets-copies.md). With four slow
  workers, the other user's job was still `running` after 60 s, and now ended after 4 s.
- **Limits:** The first tasks on several slow workers can still occupy all eight threads, until one of them ends. So can uploads to a
  worker that no copy has shown to be slow. Results above 8 MiB are still written one at a time.
- **Cost:** Four more result writers can exist at a time.
- **Tests:** `FileTaskQueueTest`, and the slow `tests/faults/capacity/slow_worker_blocks_other_results.py` and
  `slow_workers_block_other_results.py`.
