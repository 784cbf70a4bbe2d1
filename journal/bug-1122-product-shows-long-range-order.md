# Bug 1122: a propagated product shows false long-range order

**Open.**

- **Found by:** A model tester, on 12x12 sites with 0.6.0.
- **Symptom:** With one cutoff, the connected spin correlation of two distant sites is as large as that of neighbors: 0.033 for
  sites 12 bonds apart in a chain, at time 0.5 and the cutoff 1e-4.
- **Cause:** The product of two operators loses every pair of terms whose coefficients multiply to less than the cutoff, so it is
  truncated far more than either factor.
- **Fixed part:** [Evaluation from the factors](correlators.md) gives -0.0001 for the tester's job. It needs a pure product state.
- **Also fixed:** With one cutoff, `spin_dot_product` is the sum over three pairs of factors. Its false correlation fell from -0.033 to 6e-7 in
  that chain, and on 12x12 at the cutoff 1e-5 from 0.022 to -3e-5, in 0.16 s instead of 0.08 on a loaded machine. In four small problems
  the RMS error at 1e-4 was 3 to 7 times smaller. The bars of a list of cutoffs were 6 to 30 times as wide as those of the corrected
  product, so a list keeps the product. `test_dot_product_of_distant_spins_shows_no_long_range_order` shows the fix.
- **What remains:** Kept operators, gradients, mixed states and Fermi seas still propagate the product. With `accuracy` or a list of cutoffs
  they have corrected estimates and bars.
- **Left to try:** For factors on disjoint sets of qubits in a product state, the value is the product of the factors' values
  for any mixed state too. Pairs of overlapping strings would need a join, and a Fermi sea a Pfaffian for each pair. A kept operator has to be
  the product, so its job would need a second run with the factors, whose operator `extend` needs too. A gradient would need the backward pass
  of a bilinear form. None of these was built.
- **Test:** `test_propagated_product_shows_no_long_range_order`, an expected failure.
