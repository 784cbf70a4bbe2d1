# Bug 1084: order that builds up over several repetitions exceeded its bar

- **Found by** a model tester, as the rest of [bug 212](bug-212-untrusted-ansatz-value.md).
- **Symptom.** The X parity of GHZ spins with weak bonds to polarized spins was 1.08 bars off with the tolerance reported as met, and
  2.4 bars off after 40 repetitions.
- **Cause.** The paths of the unseen error end with their repetition.
- **Fix.** The [sampled check](sampled-check.md). In the long job it refutes the model in an early repetition, and the bars after the end of
  the sample are the rigorous bound.
- **Test.** `test_order_that_builds_up_over_repetitions` in `tests/local/test_sampled_check.py`.
- **Cost.** None that was measurable.
- **Left.** Order that builds up only after the sample has ended.
