# Bug 1400: only the layer rule's cache yielded to allocations that no budget counts

- **Found by:** A model, by reading the fix of bug 1380. No job is known that shows it.
- **Symptom:** At the resident limit, `operator new` threw `std::bad_alloc` while the caches of orbit rounds, correction
  tables, samples and parsed jobs were full. A save or a step could so fail because of a cache. Page pools already yielded.
- **Cause:** Their evictors lock mutexes, which a thread within `operator new` may hold, so it could not call them.
- **Fix:** A worker and `run` have a `BackgroundEvictor`. The allocating thread waits while that thread reserves the size
  from the budget, which calls the evictors of all caches, present and future. If that takes over 0.1 s, the allocating
  thread may be blocking it, and continues while the process is within a tenth above the limit. Otherwise it waits up to 5 s.
- **Not chosen:** Evictors without locks would need a redesign of each cache. `try_lock` is undefined for a mutex that the
  thread holds, and would make a refusal depend on timing.
- **Tests:** `BackgroundEvictorDeathTest`. It also shows the failure without the evictor.
- **Cost:** One idle thread in each such process.
- **Limit:** A save's chunks and a step's links are in use, so they are still not evictable (bug 450).
