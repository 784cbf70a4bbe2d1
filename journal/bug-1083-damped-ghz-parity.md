# Bug 1083: the parity of a damped GHZ state still exceeded its bar

- **Found by** a model tester, as the rest of [bug 410](bug-410-damped-parity.md).
- **Symptom.** A list of cutoffs was 3.3 bars off, and a tolerance job 2.5 bars and 1.3 tolerances.
- **Cause.** A first-order term grows within the step, so its branches are below the cutoff when they are truncated, and above it when
  the unseen error lists them.
- **Fix.** The [sampled check](sampled-check.md), which includes the branches of amplitude damping.
- **Test.** `test_damped_ghz_parity` in `tests/local/test_sampled_check.py`.
- **Cost.** About 0.01 s.
