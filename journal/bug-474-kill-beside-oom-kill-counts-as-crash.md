# Bug 474 (open): a kill counts as a crash beside an OOM kill in the worker's cgroup

- **Found by:** A model tester, as the remainder of bug 394.
- **Symptom:** A worker is killed, and another process has an OOM kill before its restart: in the same cgroup, or anywhere
  on the machine if the worker restarts in another cgroup. The next process reports a crash. Files stood in for the
  kernel's counters; no real OOM kill was run.
- **Cause:** The counters name no process, and the exit status is SIGKILL in both cases.
- **Tried:** The cgroup's own counter (bug 394) excludes other cgroups. The remaining sources were rejected without a trial:
  the kernel's log and a cgroup for each worker need privileges that the service lacks, and a threshold on the worker's
  last resident size would miss a sudden allocation. A missed OOM kill lets a job crash workers without end.
- **Considered for 0.9.0, without an implementation:** A second process that records the counters when the worker ends. It would
  narrow the interval to the second before the kill, but still names no process, and adds one to each worker.
- **Tests:** `tests/faults/recovery/kill_beside_oom_kill_counts_as_crash.py`.
