# Bug 394: another process's OOM kill counted as a worker's crash

- **Found by:** A model tester, from the code.
- **Symptom:** A worker was killed, the machine's count of OOM kills rose, and the next process reported a crash. Files
  stood in for the kernel's counters; no real OOM kill was run.
- **Cause:** `oom_kill` in `/proc/vmstat` counts the kills of all processes.
- **Fix:** `crash-record` also has the count of the worker's memory cgroup. If the next process is in that cgroup, this
  count must have risen too.
- **Limit:** An OOM kill between a worker's kill and its restart still counts if it is in the same cgroup, or if the
  worker restarts in another one. The kernel's log names the process, but reading it needs privileges (bug 474).
- **Tests:** `tests/faults/recovery/other_oom_kill_counts_as_crash.py`, `CrashRecordTest.AnOomKillInAnotherCgroupIsNoCrash`,
  `SystemResourcesTest.OomKillsAreCountedInTheInnermostMemoryGroup`.
- **Cost:** Two more fields in `crash-record`, and a few more reads each second. An earlier release takes the first of
  them for a signal's number, so a downgrade after a kill reports one crash.
