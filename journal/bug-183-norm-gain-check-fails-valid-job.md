# Bug 183: the check for a gain of norm fails a valid job

**Found by.** A model tester.

**How it showed.** Lattice means on a 12x12 Hubbard torus, at cutoffs near 1e-7, failed with "the rotations raised the
squared norm".

**Cause.** The check of bug 61 allowed rounded addends to gain only the skipped norm, which is of second order in the
cutoff. An error in a large coefficient changes the squared norm in first order, and the strings of an orbit share it.

**Fix.** The tolerance has the first-order term, with one error for each addend. It is wider only in scaling spans that
do round their addends, and since bug 184 those jobs' spans do not. Jobs of arithmetic 4 still round there.

**Test.** `tests/faults/engine/norm_gain_check_fails_valid_job.py` and `NormBalanceTest`.

**Cost.** In a scaling span with n rounded addends, the check misses a gain below the skipped norm plus
sqrt(n) x cutoff / 16.
