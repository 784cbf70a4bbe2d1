# Bug 69: the reference drops covariances between the spins

**Found by.** A model tester.

**How it showed.** A 12x12 ferromagnet along x had the double occupancy 0.036 ± 0.010 for 0.

**Cause.** A prepared state got the mode groups of the all-zero state, so covariances between groups were dropped. That
also concerned pairing.

**Fix.** Two modes with a nonzero covariance in a prepared state share a group. Equal parities alone would also join
groups whose 64-bit parities collide.

**Test.** `hubbard_tolerance_met_with_in_plane_spin_order.py` and
`test_correction_is_exact_for_free_fermions_in_a_paired_state`.

**Cost.** The tables of such a state are twice as large.
