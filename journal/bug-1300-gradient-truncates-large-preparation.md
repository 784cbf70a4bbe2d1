# Bug 1300: a gradient truncates a preparation whose shifted states have no efficient form

**Fixed but for the cases under "What remains".**

- **Found by:** A model developer, as the remainder of [bug 248](bug-248-gradient-changes-limited-value.md).
- **Symptom:** With `max_weight` 1, `gradient` changes a value from 0.479 to 0 if a quarter turn of one of the preparation's angles joins 12 qubits in a cluster.
  Without a limit, it changed the spin of a 6x6 Hubbard job with six layers of Givens rotations from 0.07753 to 0.07808.
- **Cause:** A gradient needed the states with each such angle shifted by pi/2. If one had no efficient form, or together they exceeded 64 MiB or 2e9 operations,
  the preparation became part of the circuit, although the point's own states are exact.
- **Fix:** Each rotation takes the first of these that fits:
  1. The commutator with its generator, propagated exactly through the later rotations, in the unshifted state. The generator may have 8 terms, or up to 256
     if the state is large.
  2. Its two shifted states. Without error bars they are prepared after the propagation, in batches of about 4 MiB.
  3. The commutator with up to 65,536 terms.

  A commutator has the interface of a state, with the state's parities modulo those of the generator, so the bars of
  [bug 1520](bug-1520-preparation-gradient-bar.md) use it unchanged.
- **Tests:** `test_gradient_changes_no_value_if_a_shifted_state_has_no_efficient_form` and `test_gradient_of_a_deep_givens_network_is_exact_in_little_memory`.
  In 200 random jobs on 4 to 13 qubits, with clusters, Gaussian states, long generators, zero and Clifford angles and lists of cutoffs, all values and
  derivatives were within 2e-9 of a state vector's values and difference quotients. With a weight limit, `gradient` changed no value by 1e-12.
- **Cost:** See [bug 1340](bug-1340-gradient-of-preparation-is-slow.md). A fixed limit of 8 terms took 17 s instead of 2.7 for four layers on 12x12.

## What remains

- A generator of many qubits at a Clifford angle, followed by rotations of 17 or more of its qubits, has neither form if gates connect those qubits.
  Otherwise it has factors ([bug 1681](bug-1681-long-commutator-is-slow.md)).
- With error bars, each step traces paths in the shifted states, so they stay in memory. Beyond 64 MiB the commutators take over, which have 64 MiB too.
  A deep Gaussian network on hundreds of qubits can exceed both. Its preparation is then truncated, and the bars include that.
- **Test:** `test_gradient_changes_no_value_if_a_rotation_has_no_short_commutator_and_no_shifted_state`, an expected failure.
