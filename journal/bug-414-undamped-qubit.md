# Bug 414: a damped parity beside an undamped qubit meets its tolerance and is 27 bars off

**Found by.** A model tester, in the fix of bug 410.

**How it showed.** The parity of 16 damped qubits plus Z of a slightly rotated, undamped one was 1.000 ± 0.033 for 1.885.

**Cause.** The step's truncated 1-norm was weighted by the mean `DampingBound` of the listed branches. The parity's terms
all vanished within the step, so only the undamped qubit's branch was listed, and the mean was 0.

**Fix.** The mean has a lower limit that depends on no sample: the change from one decay, times the step's sum of `gamma`,
at most 1. Random jobs of this kind then had no miss in 10,992 values. Two stricter rules were tried: that limit without
the step's sum, and one decay for the unlisted share of the norm. Both kept 7 of 10 trusted steps in the table's first job.

**Test.** `tests/faults/physics/undamped_qubit_hides_damping_error.py`. It limits `max_work`, since the finer cutoffs are slow.

**Cost.** These are single runs of the Ising jobs of bug 410, before and after.

| Damping | Trusted steps | Processor seconds |
|---|---|---|
| gamma 0.001 | 10, 10 | 2.1, 2.3 |
| gamma 0.02 | 6, 5 | 2.7, 2.8 |
| gamma 0.02 on one qubit, 4 bonds from the observable | 14, 8 | 1.7, 2.1 |

With `max_terms` 20,000 instead of `max_work`, the last job of the script gives 1.8846 ± 0.020 in 134 processor seconds.
It has 65,537 terms within its one growth step, where `max_terms` does not apply.
