# Bug 248: with a weight limit, values might depend on `gradient`

**Found by.** A model, as a suspicion. It is no bug.

**Why not.** With a weight limit, the values come from the first pass of the forward mode. All its probes are 0, so
every tangent is 0 and the truncation tests the coefficients alone. Such a job never has orbits, and a parameterized
rotation keeps its round at a zero or Clifford angle, so the gate order and the sweeps are the same. Only gates of angle
0 are omitted without a gradient, which can divide a round of over 512 gates differently.

**Measured.** Of 2,864 points with each kind of limit, cutoffs from 0 to 0.05, zero, tiny and Clifford angles,
symmetric rings, composite gates, OpenQASM inputs and up to 1,500 qubits, all had equal term counts, and 2,861 equal bits.
The other three, all on registers of 100 qubits or more, differed by at most 7.1e-15.

**The exception.** A `prepare` with parameters became part of the circuit with a gradient or a sweep, and was then
truncated like it. With `max_weight` 1, one value changed from 0.479 to 0. `steps` reported the
truncated norm, and the error bar covered the difference.

**Test.** `GradientSweepTest.GradientWithAWeightLimitChangesNoValue`.

## The exception was a bug

A job with one cutoff has no error bar, so a second parameter point changed the first point's value from 0.479 to 0 with no sign but
the truncated norm.

**Fix.** The job keeps its list of points and the preparation's layers. When a point is compiled, its states are prepared as for a job with
only that point, and replace those layers. For a gradient, the final operator is also evaluated in the states with each of the preparation's
angles shifted by pi/2 either way, which gives the exact derivative of the truncated value. The bar of such a derivative adds the magnitudes of
its scales to the parameter's sensitivity.

| Option | Result |
|---|---|
| Exempt the preparation's layers from weight limits | Rejected. A string that meets several clusters of 11 qubits would grow by up to 4^11 for each |
| Take only the value from the exact state | Rejected. The derivative would still be 0 in the job above, and no longer that of the value |
| The states' usual forms for each point | A cluster of 10 or 11 qubits takes 0.07 to 0.3 s for its table. Sweeps became 30 to 100 times slower, and gradients 90 to 300 times |
| State vectors without parities for clusters of 8 to 11 qubits (chosen) | See below. A job with error bars keeps the usual form for its unshifted states, since the unseen error needs their parities |

**Cost.** Processor seconds of single runs on a loaded machine, for layers of Y rotations and CZ gates before four Ising steps at cutoff 1e-5:

| Qubits, layers of the preparation | Job | Before | After |
|---|---|---|---|
| 6, 3; 10, 3; 11, 3 | sweeps of 100, 20 and 10 points | 0.10; 0.04; 0.03 | 0.08; 0.03; 0.02 |
| 100, without CZ | a sweep of 100 points | 0.32 | 0.21 |
| 6, 3; 10, 3; 11, 4 | a gradient | about 0.01 each | 0.03; 0.05; 0.12 |
| 100, 1 | a gradient | 0.01 | 0.09 |

A gradient evaluates each final term in two states for each rotation with a parameter, so a large operator with many such rotations costs more
than these figures show ([bug 1340](bug-1340-gradient-of-preparation-is-slow.md)).

**Remaining.** If the shifted states exceed the limits of 64 MiB or 2e9 operations, or one has no efficient form although the point's has,
the gradient still truncates the preparation ([bug 1300](bug-1300-gradient-truncates-large-preparation.md)). For clusters of 8 to 11 qubits, a sweep and a single point agree only to rounding.

**Tests.** `tests/local/test_parametric_preparation.py` and `ShiftedStatesTest`. In 200 random jobs on 6 to 8 qubits, with zero, tiny and Clifford angles, the values and
derivatives at the cutoffs 0 and 1e-11 were within 1.5e-9 of those that 0.7.0 gives at the cutoff 0. No derivative of 600 exceeded 0.27 of its bar, and the
median bar was 396 times the error, against 437 before.
