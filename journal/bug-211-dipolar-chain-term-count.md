# Bug 211: a dipolar chain needs 160 times the terms

**Found by.** A model tester, in the fix of bug 66.

**How it showed.** A 1/r^3 Ising chain of 20 spins meets the tolerance 0.003 with 723,103 terms, and one of 19 spins with 4,026.
No value is wrong.

**Cause.** Neighbors count whatever their angles, so every spin is a hub, and all branches count as those of a hub.

**Considered, and not built.** A rule on the weak bonds' share of a qubit's angle needs a fitted threshold, and one strong bond
would then hide a bath, which brings back bug 66. The paths of bug 212 end with their repetition, so they cannot replace the rule
for hubs in a quench of many steps.

**Tried.** A prototype counted a branch as a hub's only if its gate was no stronger than the bonds beyond a qubit's 18 strongest,
and omitted the hub's swept terms. The chain then met its tolerance with 7,995 terms, and its largest error was 0.41 bars instead
of 0.27. In 13 quenches of 20 spins with exponents from 1.5 to 6, no value missed its bar against a state vector, but the largest
error rose from 0.42 to 0.65 bars.

It was not kept. It has no rule that separates decaying couplings from a bath with unequal ones, whose bars it would narrow too,
and it was not run on the calibration or on the scripts of the hubs.

**Fix.** The bar was that of the branches beyond the correction's complete lags, which count with the value 1 at a hub. They now
count as the correction fades (journal/weighted-estimates.md), and the chain meets its tolerance with 138,923 terms. A chain of 19
spins is all hubs too since bug 415, so the jump between the sizes is gone. The cost is still 30 times that of 34befef, and grows with
the steps beyond the horizon.

**Test.** `dipolar_chain_needs_160_times_the_terms.py`.
