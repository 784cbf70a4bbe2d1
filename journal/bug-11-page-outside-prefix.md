# Bug 11: a flipped key bit moved the next page outside its prefix

**Symptom.** A model tester found it. `token list` gained an empty token.

**Cause.** The next page started after the last key, also a damaged one.

**Fix.** It starts after the last intact key inside the range. A key outside the range is damaged, and a page without an
intact entry is read again with a higher limit.

**Tests.** install/damaged_key_moves_page_outside_prefix; `PageVoteTest`.

**Cost.** None.
