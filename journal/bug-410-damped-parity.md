# Bug 410: a damped product of Z factors meets its tolerance and is 50 bars off

**Found by.** A model tester.

**How it showed.** After 10 layers of amplitude damping with gamma 0.2, the parity of 10 qubits in `+` was 0.0007 ± 0.0065
for 0.3211, with `stop_reason` `tolerance`.

**Cause.** All cutoffs dropped the same branches from Z to I. They have the value 0 until later damping acts on them. The
paths of the unseen error follow only rotations, and the reference has the damping branches only to first order.

**Fix.** `DampingBound` estimates from above what all damping of the program can change of a string's value, without the
reference. The unseen error includes its mean over the listed branches, times the step's truncated 1-norm. The listed
magnitudes themselves would be too small, since their sources decay within the step.

The finer cutoffs exposed a second fault: the script's job on 6 qubits did not end within 53 processor seconds. Branches
merged only after a whole run of channels, so n dampings of k qubits gave a term up to (n + 1)^k of them. They now merge
before a qubit is damped again, and all five jobs take 4 processor seconds. This changes such values' bits.

The tester's scans then had no miss in 7,207 values of damped parities and 9,426 of dissipative circuits. Another 29 jobs
exceeded timeouts of 3 or 6 s on a loaded machine. A list of cutoffs on a damped GHZ state, which the tester found by hill
climbing, is still 1.53 bars off instead of 2.09.

**Test.** `tests/faults/physics/damped_parity_meets_tolerance_falsely.py`.

**Cost.** Bars under damping are wider, also for early repetitions. With `checkpoint.keep_operator` and several
repetitions they are the bound from `truncated_l1`. These are single runs, before and after. The Ising jobs have 25
repetitions, the tolerance 0.01 and `max_terms` 1e5.

| Jobs | Trusted steps | Processor seconds |
|---|---|---|
| `damped_xy_3x3`, first tolerance | 25, 25 | 79, 142 |
| `noisy` family | 880, 880 | 7, 8 |
| Ising 6x6, gamma 0.001 | 14, 10 | 1.9, 2.3 |
| Ising 6x6, gamma 0.02 | 15, 6 | 2.0, 2.8 |
