# Bug 1501: the layer rule's values for many initial states caused a refusal

- **Found by:** A model tester, in 0.8.0, where the layer rule became a default.
- **Symptom:** 64 thermal Fermi seas on 6x6 sites were refused at 250 MB, while single gates needed 160 MB.
- **Cause:** The sweep kept 8 bytes for each state and each term with a value. They can be recomputed, but were charged as required memory.
- **Fix:** They are a cache in chunks of 32 KiB (`ExpectationCache`). A sum evaluates the terms of an evicted chunk from their keys, and
  caches them again if memory is free. The sums are in fixed point, so no bit changes.
- **Rejected:** A fixed limit without eviction, which would slow down every job with many states, whatever its memory.
- **Open:** [Bug 1504](bug-1504-switch-needs-memory.md).
- **Tests:** `ValuesInManyStatesAreACache`, and the slow `many_states_exceed_memory.py`.
