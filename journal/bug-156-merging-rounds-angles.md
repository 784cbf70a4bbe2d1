# Bug 156: merging rounds an angle to its parameter's last bit

**Found by.** A model tester.

**How it showed.** At cutoff 0, a rotation beside one with a parameter of 1e12 had an error of 1e-5.

**Cause.** A merged angle is stored as a constant plus its parameter terms.

**Fix.** Rotations do not merge if those terms' magnitudes add up to more than 32.

**Test.** `SavedOperatorTest.MergingKeepsThePrecisionOfAnAngleBesideALargeParameter`.

**Cost.** Such rotations stay separate gates.

**Open.** A degenerate `fermi_sea` fills each level at the Fermi energy independently, so its particle number fluctuates.
Two fermions on a ring of four sites give 1.125 for a sum of correlations that is 1 in every state of two. A mixture of
fixed number is not Gaussian, so one Pfaffian cannot evaluate it. No fix was tried. The test is
`tests/faults/physics/degenerate_fermi_sea_has_no_fixed_particle_number.py`.
