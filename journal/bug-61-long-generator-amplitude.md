# Bug 61: orbit rounds give a long generator a wrong amplitude

**Found by.** A model tester.

**How it showed.** sin(0.3) was off by 1.7e-3 on 1,100 qubits, and 0 from 1,280 on. The squared norms added up to 1.001.

**Cause.** The ratio of a pair's deferred cosines is cached with an absolute precision, and only each mode's cosines
were bounded, not a generator's. The norm check defined the skipped norm as the remainder.

**Fix.** A scaling span ends before a gate that could change that ratio by over 2^4. The compiler avoids orbit rounds if
a round group alone could. Each scaling pass now fails if its rotations gained norm beyond the rounding error.

**Test.** `tests/faults/engine/long_generator_gets_wrong_amplitude_in_orbit_rounds.py`, `ArithmeticRangeTest` and
`NormBalanceTest`.

**Cost.** One more scaling pass before such a gate.
