# Bug 1140: shares by speed ignore the index ceiling, so a job that fits is refused

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** A job that fits its workers is refused for the index ceiling because one of them is slow. The members move
  terms off the slow worker until the others exceed the ceiling, and the leader takes that for a failure with all resources.
- **Cause:** The leader's shares followed threads or memory, the members capped theirs only by memory, and the layer rule
  shifted slices by speed while it had spare memory. A failure at the ceiling on all workers had no fallback.
- **Fix:** The leader's shares follow threads only if each fits three quarters of its worker's ceiling, since a planned map
  exceeds a share by up to a quarter. Otherwise they follow the smaller of each worker's memory and ceiling. The members
  cap their shares in the same way, also when growth alone brings one near its ceiling. Under the layer rule, a worker
  above two thirds of its ceiling counts as short of memory, which restores the base shares. A failure at the ceiling has
  the first two fallbacks of one for memory: the step's own checkpoint, and the uniform map (bug 1139).
- **Tests:** `ShareBalancerTest`, `ResizingTest`, `MemoryFallbackTest`, `tests/cluster/test_uneven_growth.py`;
  `slow_worker_causes_index_ceiling_refusal.py` and `larger_worker_causes_index_ceiling_refusal.py`, which are slow.
  On a loaded machine the first one's job succeeded after 229 s, more than the script's 170 s.
- **Cost:** Near the ceiling, a slow member keeps its terms until a worker can replace it. A true refusal of a spread run
  for the ceiling takes three more attempts, which reserve all memory of its workers.
