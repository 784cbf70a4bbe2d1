# Bug 52: the operator at a saved layer includes rotations of later layers

**Found by.** A model tester.

**How it showed.** The export of a brickwork chain that was refused at layer 5 differed by 0.067 from the operator at
that layer.

**Cause.** Rotations were merged over the whole repetition before the sweeps were placed.

**Fix.** If a merge crosses a sweep, the circuit is merged again with the sweeps as barriers. A sweep between rotations
that cancel is dropped instead: a barrier there would keep all gates of an echo, and add their truncation error.
Dropping every crossed sweep would leave an open brickwork chain without any.

**Test.** `tests/faults/scale/refused_export_includes_later_layers.py` and `SavedOperatorTest`.

**Cost.** A few rotations are no longer merged. A layered echo has one growth step between its outermost cancelling
gates, so it is neither swept nor saved there. Bug 186 bounds that step.
