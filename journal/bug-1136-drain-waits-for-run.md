# Bug 1136: a drain can wait until a run that has left the worker ends

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A worker stays `draining` until a run that has left it ends, which can take hours. No fault is injected. The
  run has a long result (over 32 KiB). Its worker writes a partial result file every 5 s, and another before each save. If
  both fall between two heartbeats, the first is never reported. The leader neither copies nor deletes it while the attempt
  exists, and a drain keeps the attempt. The files are in a tmpfs, since short syncs make that likely.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: worker-0 is draining with 0 attempts and the message ''; the
  job runs on ['worker-1'] at layer 327720; files only on worker-0:
  ['896cd2ca-0e8cc31f18a031bb-6b438e0500003-b501adbcbf114538.result']
- **Test:** `drain_never_ends_beside_saves.py`, a slow expected failure.
