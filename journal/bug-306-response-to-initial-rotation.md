# Bug 306: the response to an initial rotation meets its tolerance and is 18 bars off

**Found by.** A model tester, in the fix of bug 287.

**How it showed.** ry(t) acts on a central spin at t = 0, and then the spin precesses through 100 bonds. The derivative of Y0 was
0.7975 ± 0.0043 for 0.7174. The complete graph on 19 qubits, which has no hub, missed its bar too.

**Cause.** The bonds' branches are truncated before the propagation reaches the parameter's gate, so they have no tangent yet,
and a branch counted only for the parameters of its own gate. At t = 0 their value is 0, so the value's bar missed them too.

**Fix.** `PathTracer` also samples the paths of a truncated branch in which one later gate with a parameter contributes the
derivative of its sine, and those count for that gate's parameters. At a hub, a string may have any value in a later state, so its
whole magnitude counts for each parameter. Away from hubs the paths have the limits of those of the values: they end with the
repetition, at a basis change, or after 8,192 rotations.

Of 240 responses on stars, complete graphs and a regular graph, with 1 to 40 repetitions, 47 missed their bars, 39 of them with a
met tolerance. Now none does, and the worst error is 0.81 bars.

**Test.** `response_to_initial_rotation_exceeds_bar.py` and `test_linear_response_to_an_initial_rotation_without_a_hub`.

**Cost.** Of those 240 jobs, 163 meet their tolerance instead of 181. The script's two jobs end at `max_terms`, with bars of 3 and 5
times their errors. In six ansatzes on 25 qubits at the cutoff 1e-4, the derivatives' bars are at most 7% wider, and the worst
processor time rose from 0.35 to 0.61 s, in single runs. The calibration was not run again.
