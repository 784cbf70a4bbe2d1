# Bug 1146: beside a paused holder, an export loses 10 s for each 16 MiB

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** An export waits 10 s for a paused holder at every 16 MiB, also long after the leader has evicted that worker.
  The first holder of a kept operator is paused just before the export starts.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: 65 MiB took 1 s, and 71 s beside the paused worker-0, which
  is down
- **Test:** `export_waits_for_evicted_holder_at_each_slice.py`, a slow expected failure.
