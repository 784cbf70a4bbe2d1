# Bug 211 (open): a dipolar chain needs 160 times the terms

**Found by.** A model tester, in the fix of bug 66.

**How it showed.** A 1/r^3 Ising chain of 20 spins meets the tolerance 0.003 with 723,103 terms, and one of 19 spins with 4,026.
No value is wrong.

**Cause.** Neighbors count whatever their angles, so every spin is a hub, and all branches count as those of a hub.

**Considered, and not built.** A rule on the weak bonds' share of a qubit's angle needs a fitted threshold, and one strong bond
would then hide a bath, which brings back bug 66. Counting only the branches of the weak bonds in full needs a calibration.
No change was tried after the fix of bug 212: its paths end with their repetition, so they cannot replace the rule for hubs in a
quench of many steps.

**Test.** `dipolar_chain_needs_160_times_the_terms.py`, an expected failure.
