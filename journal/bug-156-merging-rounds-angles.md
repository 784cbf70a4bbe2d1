# Bug 156: merging rounds an angle to its parameter's last bit

**Found by.** A model tester.

**How it showed.** At cutoff 0, a rotation beside one with a parameter of 1e12 had an error of 1e-5.

**Cause.** A merged angle is stored as a constant plus its parameter terms.

**Fix.** Rotations do not merge if those terms' magnitudes add up to more than 32.

**Test.** `SavedOperatorTest.MergingKeepsThePrecisionOfAnAngleBesideALargeParameter`.

**Cost.** Such rotations stay separate gates.
