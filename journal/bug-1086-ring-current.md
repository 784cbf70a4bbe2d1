# Bug 1086: the current of a ring with distant bonds is 1.2 bars off (open)

- **Found by** a model tester who searched new families after the [sampled check](sampled-check.md).
- **Symptom.** On an XXZ ring of 16 spins with bonds at distances 1 and 4, three cutoffs from 5e-4 give 0.6153 ± 0.0056 for 0.6086. That is
  within the job's tolerance of 0.01, and the same with and without the check.
- **Cause.** The three corrected values are 0.6154, 0.6164 and 0.6155, so they share the reference's error. The finest cutoff's correction is small by
  cancellation, at most 0.002 against 0.013 for the coarsest, and the bar takes the reference's error as 0.4 times that. The sample cannot help: with 2^19
  terms its margin is 0.047 at the fourth repetition.
- **Tried, by arithmetic on this job.** Count the coarser cutoffs' corrections too, scaled by the ratio of the truncated norms, as
  [bug 1060](bug-1060-late-losses-exceed-bar.md) does for budgets. The ratio of the squared norms leaves about 1.05 bars. That of the 2-norms covers the
  error, but would widen every bar whose correction falls like the squared norm, so it was not built.
- **Test.** `test_current_of_a_ring_with_distant_bonds` in `tests/local/test_sampled_check.py`, an expected failure.
