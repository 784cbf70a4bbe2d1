# Bug 1132: evicting a straggler exceeds the index ceiling, and the run restarts without end

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A job that needs all workers for the index ceiling never ends while one of them pauses repeatedly. The leader
  evicts the straggler, the others exceed the ceiling, and the run restarts from its saved layer with the straggler. This
  repeats without a bound, in the state `running`.
- **Cause:** `evict_straggler` checked only the memory of the remaining members. The leader did not know the workers'
  ceilings, and remembered nothing of the failed attempt.
- **Fix:** A worker registers its `index_ceiling`. A resize that the run does not need must leave each member's share of
  the peak within three quarters of it. A forecast can be wrong, so the run also keeps the memory of the largest set of
  members that it has outgrown (`ActiveRun::outgrown_bytes`), and never returns to a set that small. The straggler is
  then replaced (bug 1145), or stays.
- **Rejected:** `min_worker_count` as that bound. It is twice the failed count, so a run that has failed on 32 workers
  could never drop one of 64.
- **Tests:** `ResizingTest`; `straggler_eviction_exceeds_index_ceiling.py`, which is slow.
  On a loaded machine the script's job needed 323 s, more than its 170 s, in one attempt without a resize.
- **Cost:** Without a spare worker, such a run proceeds at the straggler's pace. A new leader does not know
  `outgrown_bytes`, so an eviction that the forecast permits can fail once under each leader.
