# Bug 1132: evicting a straggler exceeds the index ceiling, and the run restarts without end

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A job that needs all workers for the index ceiling never ends while one of them pauses repeatedly. The leader
  evicts the straggler, the others exceed the ceiling, and the run restarts from its saved layer with the straggler. This
  repeats without a bound, in the state `running`.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: the job is running with saved_layer None; its attempts
  started at layers [0, 0, 0, 0, 0, 0], and were resized for ['straggler worker-1', 'straggler worker-1', 'straggler
  worker-1', 'straggler worker-1', 'straggler worker-1']
- **Test:** `straggler_eviction_exceeds_index_ceiling.py`, a slow expected failure.
