# Bug 871: term budgets trust a value of 0 whose signal they have lost

**Symptom.** In an Ising chain of 14 spins, all 50 steps were trusted to 0.01. The last was 0 ± 0.0035 instead of 0.110.

**Cause.** A symmetry keeps the value at 0 until the signal of a distant spin arrives. Every budget lost the strings that carry it,
and the reference's horizon was 3 steps. So the differences, the correction and the losses were all below 1e-7, although 99% of the
squared norm was lost. Of 90 members of the family `distant_defect`, two exceeded their bars by over 30 times.

**Fix.** The bar has a part for a lost norm that the losses do not explain: 0.15 times the excess of the lost share's fourth power
over 100 times the losses. It is 0 wherever the losses exceed 1% of the observable's 1-norm.

**Cost.** A value that a symmetry keeps constant for all time looks the same. Once half of its squared norm is lost, its bar is about
0.01 of the 1-norm. The factor is that of two problems, so a larger hidden signal can still exceed the bar.
