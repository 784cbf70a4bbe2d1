# Bug 1086: the current of a ring with distant bonds is 1.2 bars off (open)

- **Found by** a model tester who searched new families after the [sampled check](sampled-check.md).
- **Symptom.** On an XXZ ring of 16 spins with bonds at distances 1 and 4, three cutoffs from 5e-4 give 0.6153 ± 0.0056 for 0.6086. That is
  within the job's tolerance of 0.01, and the same with and without the check.
- **Cause.** Not investigated.
- **Test.** `test_current_of_a_ring_with_distant_bonds` in `tests/local/test_sampled_check.py`, an expected failure.
