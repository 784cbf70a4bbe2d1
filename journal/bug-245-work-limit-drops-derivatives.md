# Bug 245: a gradient job at its work limit lacks derivatives

**Found by.** A model, from the code.

**How it showed.** With `max_work` 20, 40 and 80, a job with three states succeeded with 0, 1 and 2 gradients.

**Cause.** The limit ended the first cutoff between its passes. A later cutoff that is incomplete is discarded, but the
first one has no predecessor.

**Fix.** From arithmetic 5 on, `max_work` takes effect only after a gradient's first cutoff.

A first version deferred `max_terms` too. A chain of 100 qubits then reached 5,012 terms instead of 796 under a limit of
500, so the limit no longer bounded the memory. A first cutoff that exceeds `max_terms` therefore still ends, without
the derivatives that do not fit, and its warning names that limit.

**Test.** `tests/faults/physics/work_limit_drops_derivatives.py`, and in `RefinementTest`,
`WorkLimitLeavesAGradientWithErrorBarsForEveryState` and `TermLimitEndsTheFirstCutoffOfAGradient`.

**Cost.** Such a job exceeds `max_work` by the rest of its coarsest cutoff.
