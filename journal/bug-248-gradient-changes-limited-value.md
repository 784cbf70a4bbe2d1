# Bug 248: with a weight limit, values might depend on `gradient`

**Found by.** A model, as a suspicion. It is no bug.

**Why not.** With a weight limit, the values come from the first pass of the forward mode. All its probes are 0, so
every tangent is 0 and the truncation tests the coefficients alone. Such a job never has orbits, and a parameterized
rotation keeps its round at a zero or Clifford angle, so the gate order and the sweeps are the same. Only gates of angle
0 are omitted without a gradient, which can divide a round of over 512 gates differently.

**Measured.** Of 2,864 points with each kind of limit, cutoffs from 0 to 0.05, zero, tiny and Clifford angles,
symmetric rings, composite gates, OpenQASM inputs and up to 1,500 qubits, all had equal term counts, and 2,861 equal bits.
The other three, all on registers of 100 qubits or more, differed by at most 7.1e-15.

**The exception.** A `prepare` with parameters becomes part of the circuit with a gradient or a sweep, as the job format
says, and is then truncated like it. With `max_weight` 1, one value changed from 0.479 to 0. `steps` reported the
truncated norm, and the error bar covered the difference.

**Test.** `GradientSweepTest.GradientWithAWeightLimitChangesNoValue`.

## The exception is an open bug

A job with one cutoff has no error bar, so a second parameter point changes the first point's value from 0.479 to 0 with no sign but
the truncated norm. `test_second_point_or_gradient_changes_no_value_of_a_prepared_state` is its expected failure.

| Option | Assessment, from the code; none was built |
|---|---|
| Exempt the preparation's layers from weight limits | Rejected. A string that meets several clusters of 11 qubits would grow by up to 4^11 for each, in jobs that run today |
| Prepare the states for each point, when its program is compiled | Right for sweeps. Whether the preparation is exact must then be decided at generic angles. Site classes, Gibbs chains and connected correlators read the job's states while parsing, and stored jobs must keep their list of points |
| For a gradient, also evaluate the final operator in states with each preparation angle shifted by pi/2 either way | Exact, and needs the previous option. It costs two states for each parameterized rotation |
