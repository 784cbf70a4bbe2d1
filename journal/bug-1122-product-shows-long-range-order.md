# Bug 1122: a propagated product shows false long-range order

**Open.**

- **Found by:** A model tester, on 12x12 sites with 0.6.0.
- **Symptom:** With one cutoff, the connected spin correlation of two distant sites is as large as that of neighbors: 0.033 for
  sites 12 bonds apart in a chain, at time 0.5 and the cutoff 1e-4.
- **Cause:** The product of two operators loses every pair of terms whose coefficients multiply to less than the cutoff, so it is
  truncated far more than either factor.
- **Fixed part:** [Evaluation from the factors](correlators.md) gives -0.0001 for the tester's job. It needs a pure product state.
- **What remains:** Kept operators, gradients, mixed states, Fermi seas and `spin_dot_product` still propagate the product. With
  `accuracy` they are corrected and have bars.
- **Left to try:** For factors on disjoint sets of qubits in a product state, the value is the product of the factors' values
  for any mixed state too. Pairs of overlapping strings would need a join, and a Fermi sea a Pfaffian for each pair.
- **Test:** `test_propagated_product_shows_no_long_range_order`, an expected failure.
