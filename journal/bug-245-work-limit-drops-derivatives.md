# Bug 245: a gradient job at its work or term limit lacks derivatives

**Found by.** A model, from the code.

**How it showed.** With `max_work` 20, 40 and 80, a job with three states succeeded with 0, 1 and 2 gradients.

A chain of 100 qubits with `max_terms` from 10 to 1,500 succeeded with exit code 0, `stop_reason` `max_terms`, and empty
`gradients` and `gradient_errors`. Its warning named the limit, but not the missing derivatives. 34befef did the same.

**Cause.** The limit ended the first cutoff before its last pass. A later cutoff that is incomplete is discarded, but
the first one has no predecessor.

**Fix.** From arithmetic 5 on, `max_work` takes effect only after a gradient's first cutoff.

A first version deferred `max_terms` too. A chain of 100 qubits then reached 5,012 terms instead of 796 under a limit of
500, so the limit no longer bounded the memory. From arithmetic 6 on, such a cutoff is instead doubled until the gradient
is complete, up to half of the observable's largest coefficient. If that exceeds `max_terms` too, the job fails as
invalid input.

In 713 random circuits that ended at a doubled cutoff, no value or derivative missed its bar against a state vector.

**Test.** `work_limit_drops_derivatives.py` and `term_limit_drops_derivatives.py` in `tests/faults/physics`, and the
three tests of `RefinementTest` that name a gradient.

**Cost.** Such a job exceeds `max_work` by the rest of its coarsest cutoff, or runs up to three coarser ones. Their bars
are very wide: about 2e4 for the chain's derivatives. The values of the early repetitions come from that cutoff too. A
point that fits no cutoff fails its whole sweep.
