# Bug 54: different operators share a digest

**Found by.** A model tester.

**How it showed.** A further `x` or `swap` gate, or a doubled coefficient, left `operator_digest` unchanged.

**Cause.** The digest hashed the keys and the scaled coefficients, but not what they mean.

**Fix.** From arithmetic 5 on, it also hashes the basis, the scale and the symmetry group with its signs.

**Test.** `tests/faults/engine/different_operators_share_a_digest.py` and `SavedOperatorTest`.

**Cost.** Every new result has another digest than before. Stored ones keep theirs.
