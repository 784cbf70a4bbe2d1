# Bug 330: the response to a rotation of all spins meets its tolerance and is 39 bars off

- **Found by:** A model tester, in the fix of bug 306.
- **Symptom:** With ry(t) at t = 0 and then rzz to 16 neighbors, the derivative of X0 was -0.740277 ± 0.000073 for
  -0.737394.
- **Cause:** The unseen error sampled terms in proportion to their magnitudes, until 256 of them had a truncated branch.
  A gate at the angle 0 gives every large term one. So the sample ended without any of the small terms, which lose the
  real branches but hold little of the 1-norm.
- **Fix:** The sample also includes about 1,024 terms regardless of their magnitudes. They do not count toward the 256,
  so the large terms are sampled as before. Ignoring tiny branches in that count, as for the tangents, would cover only
  gates whose angle is below a threshold.
- **Tests:** `tests/faults/physics/response_to_uniform_rotation_exceeds_bar.py`.
- **Cost:** The script's job still meets its tolerance, in 2.8 instead of 1.8 processor seconds (single runs).
