# Bug 1080: tilted spins met their tolerance falsely

- **Found by** a model tester.
- **Symptom.** Two steps of uniformly tilted spins on a 3x3 triangular lattice gave 0.2037 ± 0.0069 for 0.2162, with the
  tolerance 0.01 reported as met. A 3x5 torus was 1.68 bars off.
- **Cause.** The reference equals the initial state, so no branch has an unseen error, and the corrected values of several
  cutoffs agreed by chance. Nothing tested that agreement.
- **Fix.** The [sampled check](sampled-check.md). The same cutoffs now give ± 0.015 and ± 0.047.
- **Test.** `test_tilted_spins` in `tests/local/test_sampled_check.py`.
- **Cost.** The tolerance job takes 10 s instead of 0.25 s. Its finer cutoffs lose their correction, and their modelled bars
  exceed the tolerance until the operator is nearly exact, although the sample shows smaller errors. No bar is narrowed by a sample.
- **Left.** A miss below the margin of the largest permitted sample.
