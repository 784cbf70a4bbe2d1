# Bug 212 (open): an untrusted value of an ansatz is 6 bars off

**Found by.** A model tester, in the fix of bug 66.

**How it showed.** X0 X20 after ry and rzz on a regular graph of degree 12 gives 0.201 ± 0.031 for 0.006. The job stops with
`max_terms`, warns, and does not trust the value.

**Likely cause.** The ry creates the order, so the truncated branches have the value 0 in the initial state, and nothing is a hub.

**Considered, and not built.** Counting all gates of a short term of the observable, as bug 188 does for a long one, would make
hubs of correlators on ordinary lattices, and would not cover a single qubit of degree 12. A fix has to evaluate the branches in a
state that includes the rotations.

**Test.** `untrusted_ansatz_value_exceeds_bar.py`, an expected failure.
