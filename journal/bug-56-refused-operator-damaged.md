# Bug 56: a damaged write left a refused job without its operator

Found by a model tester. One flipped bit before the second copy made `export` of a refused job fail.

**Cause.** `complete_run` repeated a lost final save only for `keep_operator`.

**Fix.** It repeats the replay of a refusal too, up to three times.

**Test.** `tests/faults/history/refused_operator_lost_after_damaged_write.py`.
