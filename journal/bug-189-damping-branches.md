# Bug 189: truncated branches of amplitude damping are in no unseen error

**Found by.** A model tester, in the fix of bug 66.

**How it showed.** The parity of a damped GHZ state of 80 qubits met its tolerance and was 28 bars off.

**Cause.** The scan for truncated branches listed only rotations.

**Fix.** It also lists the branch from Z to I of each damping channel, with gamma for the sine.

**Test.** `damping_branches_missing_from_unseen_error.py`.

**Cost.** The scan covers two more strings for each damping channel.
