# Bug 112: slow syncs blocked long results

Found by a model tester. With syncs of 2 s every upload timed out.

**Cause.** The leader waited 3 s for a reply that needs two syncs.

**Fix.** It adds the 12 s that the watchdog allows for each, and cancels the upload as soon as the target is evicted or
isolated.

**Test.** `tests/faults/storage/slow_sync_blocks_long_results.py`.

**Cost.** A link that is cut during an upload is noticed after 27 s instead of 3 s.
