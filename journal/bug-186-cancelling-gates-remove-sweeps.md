# Bug 186: one pair of gates that cancel removes all sweeps between them

**Found by.** A model tester.

**How it showed.** With `t` before and `tdg` after 60 layers, on an idle qubit, a job saved no inner layer and had 1.5
times the terms.

**Cause.** The fix of bug 52 dropped every sweep between rotations that cancel, whatever their number.

**Fix.** A sweep is dropped only while the rotations that cancel across it outnumber those that its step applies.
Otherwise it is a barrier to merging. A step thus exceeds its usual size by fewer rotations than it saves.

**Test.** `tests/faults/engine/cancelling_gates_remove_all_sweeps.py` and `SavedOperatorTest`.

**Cost.** The rotations across a kept sweep are applied, with their truncation error. Steps in the middle of a wide OTOC
are still longer than five rounds.
