# Bug 120: a split isolated its larger side

Found by a model tester. In a 3|2 split the three were isolated in turn.

**Cause.** A member reported only the peer that it waited for, mostly rank 0.

**Fix.** After a link timeout a member connects to up to 16 other members, and reports which answered. The leader
isolates every worker that most reports have on the smaller side. Without a majority it counts failed links as before.

**Test.** `tests/faults/capacity/split_isolates_too_many_workers.py`, `SplitTest`.

**Cost.** Up to 1.5 s more before such a recovery. An optional report field.
