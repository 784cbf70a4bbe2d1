# Bug 1081: a large term of the observable hid the truncation of many small ones

- **Found by** two model testers.
- **Symptom.** Z0 + 0.05 mean(Zi Zj) was 6.6 bars and 4.6 tolerances off, and a ferromagnet with 4,950 weak terms 2.8 bars,
  both with the tolerance reported as met.
- **Cause.** The bar converted the truncated 2-norm to a size as if each term had lost the same share of its norm. A small
  term loses a far larger share. The differences between cutoffs come from the large terms, and vouched for all.
- **Fix.** The size is the largest that the truncated norm allows (`observable_size.h`), which no large term lowers. For terms
  of at most 256 cutoffs, its excess over the proportional size is part of the unseen error. An observable of one magnitude
  keeps the bits of its bars. The [sampled check](sampled-check.md) covers small terms that lose little norm but never move.
- **Options.** The sample alone detects the jobs of single-qubit rotations, but its noise diverges in the ferromagnet. On ten random
  ferromagnets, 68 of 400 values missed before, and none after; the median bar over the error rose from 4.2 to 7.4. Adding the
  2-norms of the steps linearly in the excess gave 9.0, and was not needed.
- **Tests.** `test_small_terms_beside_a_fast_qubit` and `test_small_terms_that_no_sample_can_follow` in
  `tests/local/test_sampled_check.py`; `tests/local/test_equivalent_jobs.py`, of whose 84 cases 20 failed before.
- **Cost.** A tolerance now needs cutoffs that resolve the small terms. The three tolerance jobs of the testers take 5, 38 and 72
  processor seconds instead of 0.3, 8 and 1.3.
