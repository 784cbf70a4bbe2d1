# Bug 48: a cluster's export repeats conserved terms

**Found by.** A model tester.

**How it showed.** The exported double occupancy of a 4x4 Hubbard job on three workers had 2,352 terms for 2,288, and
another value.

**Cause.** Each slice of the saved operator was visited by its own rank-0 propagation, which adds the conserved terms.

**Fix.** Release 0.3.0 emits the terms that every slice has only once. This was verified, and needed no change.

**Test.** `tests/faults/engine/cluster_export_repeats_conserved_terms.py`, and the export tests in `tests/cluster`.

**Cost.** None.
