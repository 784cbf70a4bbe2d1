# Bug 164: an upgrade from 34befef changes a kept operator's export

**Found by.** A model tester.

**How it showed.** A 4x4 XXZ operator exported 261 terms for 1,023.

**Cause.** Release 0.3.0 skips the search for streamed orbits by an estimate that does not hold in the alternative
basis, and did so for stored jobs too. Their keys were then decoded in another basis.

**Fix.** Arithmetic 3 searches as it did. New checkpoints record their frame; see bug 51.

**Test.** `tests/faults/operations/upgrade_changes_round_path_of_stored_operator.py`.

**Cost.** None.
