# Bug 287: a linear response meets its tolerance and is 167 bars off

**Found by.** A model tester.

**How it showed.** A central spin precesses through 24 bonds, and then ry(t) acts on it at t = 0. The derivative of Z0 was
0.0772 ± 0.0009 for -0.0707.

**Cause.** The unseen error followed only the coefficients, and credited a branch only to the parameters of its own gate. The
strings that carry this derivative have a tangent and no coefficient, and constant gates truncate them.

**Fix.** `ResidualRecorder` scans the tangents like the coefficients, without a reference. `compute_derivative_ratios` converts
the sum to each parameter's derivative: exactly with a weight limit, and otherwise from the scales of the probes.

Of 300 responses on stars, regular graphs and driven stars, with angles from 0 to 0.4, 94 missed their bars, by up to 30,000 times.
Now none does, and the worst error is 0.36 bars. A first version missed one by 3.2 bars: the gate at the angle 0 made large terms
count as sources, so the sample ended before it had the small terms. A source now needs a branch of 1/64 of the cutoff.

**Test.** `unseen_error_ignores_tangents.py`, and the two `test_linear_response_*` tests in `tests/local/test_unseen_errors.py`.

**Cost.** A second scan in each step of a gradient with error bars, and one optional field in `error_scales`. Of those 300 jobs,
157 meet their tolerance instead of 209. At the cutoff 1e-4, the largest derivative bars of the calibration's seven variational
problems are 2.3 to 16 times as wide, although they covered the errors before. With the first version, 106 instead of 111 of the
calibration's 120 quicker gradient jobs met their tolerance, in 29 instead of 22 processor seconds; one took 28 times the terms and
still missed it. Scanning only at hubs is not enough: 32 of the misses were on regular graphs without a hub.
