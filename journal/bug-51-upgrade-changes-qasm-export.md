# Bug 51: an upgrade changes the export of OpenQASM 3 jobs

**Found by.** A model tester.

**How it showed.** After an upgrade from 313fcf2, coefficients differed by up to 0.86.

**Cause.** Stored terms are relative to the Clifford frame of the job's circuit, and `export` read the stored text with
a reader that had since been corrected.

**Fix.** A job of arithmetic 1 or 2 is read with the integer, bit and angle arithmetic of its release
(`version_2_values.cc`), and with its rule for a file's own `cx`. From arithmetic 5 on, a checkpoint records a hash of
its basis, scale and symmetry, and a restore or export with another one fails instead of giving other terms.

**Test.** `tests/faults/operations/upgrade_changes_exported_operator.py`; `version_2_values_test.cc`, whose expected
angles were checked with the binary of 313fcf2; `SavedOperatorTest.CheckpointOfAnotherCliffordFrameIsRejected`.

**Cost.** The run state gains `frame_hash`. Checkpoints of earlier releases have none, so only tests protect them.
