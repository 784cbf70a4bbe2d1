# Bug 1144: without a second worker, a sweep with `keep_operator` holds unsaved results without a bound

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** While no second machine takes copies, a sweep with `keep_operator` goes on starting points, and the leader
  holds all their results. The limit of 32 MiB of unsaved results does not count them. One of two workers is
  killed.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: 1875 points started, 1875 unsaved with 55 MiB; leader peak
  147 MiB, worker peak 94 MiB; running: saving the final operator needs a second machine (worker-1 is down)
- **Test:** `kept_sweep_without_second_machine.py`, a slow expected failure.
