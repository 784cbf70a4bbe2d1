# Bug 1139: growth that the pilot misses overloads one worker, and the job is refused

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** Without a fault, 16 workers refuse a job that needs an eighth of their memory. The observable has a second,
  small term on other qubits, which the planner's pilot truncates. The planned map therefore puts its descendants on one or
  two workers. Every retry plans such a map again, and none uses the random map.
- **Cause:** The planner fits labels to samples, which lack what the pilot has truncated. The fallbacks changed the workers
  and the checkpoint, but never the map.
- **Fix:** After the try from the step's own checkpoint, the run is tried on all workers with `AttemptPlan::has_uniform_map`.
  Single gates and orbit rounds then replace the checkpoint's map by the random one. The layer rule and term budgets place
  terms by their fingerprints, and no level of `accuracy` runs on a subgroup. This precedes refusals for memory and for
  the index ceiling, and also the pause for missing workers: with one of 64 workers down, the job would otherwise wait
  for a worker that it does not need. The run keeps the map, also under a new leader. If it fails at a later step, the
  planned map is tried there, since that needs less memory for messages and ghosts.
- **Rejected, without an implementation:**
  - Returning to a planned map after the step. The pilot would miss the same terms again.
  - The uniform map after the first failure. Most failures are of too few workers, and the run would be slower for good.
- **Tests:** `MemoryFallbackTest`, `BalanceTest.TheRandomHashReplacesThePlannedMapOfACheckpoint`, `UniformMapTest`,
  `tests/cluster/test_uneven_growth.py`; `uneven_growth_causes_memory_refusal.py`, which is slow.
- **Cost:** A true refusal or pause of a spread run takes one more attempt, of one step if that step has a checkpoint.
  Under the uniform map most branches cross; bug 311's job took two to five times as long. `worker --random-hash` now
  applies to the layer rule and to term budgets too.
