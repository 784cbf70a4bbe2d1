# Bug 1145: with `resources.workers`, a member that mostly pauses is not replaced

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A member that pauses for 85% of the time is never evicted from a run with `resources.workers` 3. 13 workers
  are idle. Eviction only asks for one member less, and never replaces the straggler.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: after 70 s the members are ['worker-14', 'worker-3',
  'worker-9']
- **Test:** `pausing_member_stays_beside_idle_workers.py`, a slow expected failure.
