# Bug 920: one failed thread creation stopped a leader or a worker permanently

**Found** by failing `pthread_create` with `EAGAIN` from a preloaded library, while looking for the cause of one CI failure: a
job of `scale/abandoned_export_blocks_other_exports.py` did not succeed. That run left no log, so **it is not shown that this
bug caused it**. No fault script is known to create nearly as many threads as the machine's limit of 32,768.

**Cause.** If any thread but the first cannot be created, the constructor of `boost::asio::thread_pool` joins the earlier
threads without stopping them. The constructor of `Leader` did the same with its own threads.

| Failed call, once in each process | Before | After |
|---|---|---|
| The 2nd or 10th thread of the leader's pools | `cluster up` succeeds and the API answers, but the job is still `queued` after 60 s | The term ends, and both jobs succeed |
| The 3rd thread of `Leader` | `cluster up` times out after 60 s | Both jobs succeed |
| The 2nd thread of a worker's pilots | The worker is alive but sends no heartbeat, and the job is still `paused` after 60 s | Both jobs succeed |

Each case ran once on each build, with that script's two jobs.

**Fix.** `TaskPool` replaces the library's pool, and stops its threads before it throws. `Leader` does the same. A pilot without
a pool reports no forecast, and the next order tries to create the pool again.

**Test.** `TaskPoolTest.ThrowsIfALaterThreadCannotBeCreated`. The handlers in `Leader` and `ForecastRunner` were checked only by
the injection above.

## What did not reproduce the CI failure

| Injection | Runs | Result |
|---|---|---|
| Delays at random call sites of locks, condition variables, `send`, `recv` and thread starts, and in syncs and renames, from the start of `cluster up` | 78 clusters | All jobs succeeded |
| The same after `cluster up`, with means of up to 3 s, and of up to 15 s for syncs | 26 clusters | All jobs succeeded. Two further clusters issued no token within 40 s, during the delays |
| The large job's pilot, cancelled at a random time, with a random memory limit | 1,229 | No crash or hang |
| The run at two cutoffs, with random thread counts, exports and cancellation | 439 | No crash or hang, and one digest for each cutoff |

With the fix, and 3 to 40% of a worker's thread creations failing for up to 25 s, both jobs succeeded on 40 of 40 clusters.
