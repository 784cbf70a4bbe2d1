# Bug 282: a gradient with a tiny cutoff keeps far more terms than an exact one

**Found by.** A model, as the cost of the fixes of bugs 59 and 230.

**How it showed.** These are the peak term counts of a gradient on an Ising ring of 12 qubits with three levels, for the
sum of all Z. Bug 230 has a second trigger, thousands of layers, which the script does not cover.

| Cutoff | 0 | 1e-12 | 1e-9 | 1e-6 |
|---|---|---|---|---|
| 34befef | 19,884 | 19,884 | 25,680 | 11,460 |
| With the fix of bug 59 | 19,884 | 2,186,418 | 231,456 | 15,768 |

**Cause.** The forward pass raises tangents that cancel, and the backward pass cannot undo that. The remainders exceed a
tiny cutoff, and spread over the observable's light cone.

**Fix.** None. A cap on the raise that follows the cutoff loses derivatives, as bug 59 records, and a wrong derivative
is worse than a slow one. Cutoff 0 raises nothing.

**Test.** `tests/faults/physics/gradient_keeps_110_times_the_terms.py`, an expected failure.
