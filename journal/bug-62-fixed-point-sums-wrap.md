# Bug 62: values, norms and derivatives wrap around

**Found by.** A model tester.

**How it showed.** A poorly truncated operator's value of -15.2 was reported as 0.80, and a derivative of 15.9 as -0.06.
With amplitude damping, the norm check failed.

**Cause.** Sums were modulo 8 times a bound that only the exact operator obeys. The sums of damping branches had a range
of 128.

**Fix.** Values, derivatives and the ledger are summed in 128 bits. The kernels still sum norms modulo 2^64; once
damping has raised the norm to 2, a further pass measures it. Damping branches are summed in units of 2^-80 instead of
2^-120.

**Test.** The three scripts marked with this bug in `tests/faults`, and `ArithmeticRangeTest`.

**Cost.** A ledger beyond the old range stores further fields. A damped run whose norm grows to 2^24 times the
observable's 1-norm fails with a message.
