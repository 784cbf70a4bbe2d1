# Bug 184: rounding errors erase truncated weight from the report

**Found by.** A model tester.

**How it showed.** The cumulative `truncated_norm_squared` of a 12x12 Hubbard job fell from 1.4e-10 to 0.

**Cause.** Orbit rounds define the skipped norm as what the rotations lose, and a negative loss was added too. There were
two sources: the first-order effect of rounded addends (bug 183), and at cutoff 1e-9 the floating-point error of the
deferred cosines, about 1e-13 of the squared norm in each scaling span.

**Fix.** Addends are rounded only once the skipped norm is 16 times the first-order effect of one error in each orbit.
A scaling span that gains norm adds nothing to the skipped norm. An exact tally of that effect was rejected: the ends
of a crossing pair do not know the unrounded addend.

**Test.** `tests/faults/engine/rounding_gain_erases_truncated_weight.py` and `NormBalanceTest`.

**Cost.** Jobs with small cutoffs start to round later, and until then a crossing pair takes twenty bytes instead of four.
The skipped norm of orbit rounds still includes the rounding errors that lose norm.
