# Bug 1082: a term that existed only within a step lost branches unseen

- **Found by** a model tester.
- **Symptom.** A central spin that couples to 200 GHZ spins along a tilted axis gave 0.883 ± 0.051 for 0.572.
- **Cause.** The unseen error lists the branches of the terms after a step. The term that loses them is rotated away by then.
- **Fix.** The [sampled check](sampled-check.md), which applies each round to the terms of that moment. The bar is 0.43.
- **Test.** `test_source_that_is_rotated_away_within_its_step` in `tests/local/test_sampled_check.py`.
- **Cost.** 0.2 s instead of 0.1 s.
- **Left.** The unseen error still omits such terms, so the fault remains where other dynamics make the sample too noisy.
