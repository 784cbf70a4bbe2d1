# Second reading for 0.3.0

The reader wrote none of the code. It looked for wrong answers, bits that depend on the execution, lost data, races,
deadlocks, uncharged buffers, silent stalls, checks that cannot fail, dead code and repeated logic.

## What was read

At 34befef, every file without tests that had changed since 313fcf2 in `src/engine`, `src/partition`, `src/forecast`,
`src/worker`, `src/net`, `src/coordinator/scheduler` and `src/coordinator/state`. The files were read whole, except the
older kernels, `rounds`, `terms` and `support`, of which the added lines were read. Vector kernels were read for their
control flow, bounds and memory, and their arithmetic was not derived again. Unit tests were not read.

## Reproduced

**`export` of a cluster job repeated terms.** The coordinator restores a `Propagation` for each term file and each 16 MiB,
and omitted the identity from all but the first. Conserved terms had been added to `visit_terms` later, so each slice
wrote them again. The energy of a periodic 4x4 Hubbard model on two workers had 32 lines more than the local export, with
every Z twice.

One suspicion was wrong. The digest of identical runs omits the number of parameter points, although a single point is
read differently. With `prepare`, the two jobs do give different values, but the sweep is excluded from sharing. OpenQASM
inputs stay symbolic in both, and 25 random programs gave equal digests.

## From reading only

| Area | Finding |
|---|---|
| Caches | Four caches could not be evicted, so they could cause a refusal: the frame tables of kept round groups, the link tables, the copy of the correction's sample, and the chunks of a save |
| Buffers | Stripe channels read up to 80 MiB ahead for each peer before the engine charged the message. A move charged its messages only after it had built and received them. Streamed rounds did not charge their frames and per-thread messages |
| Streamed orbits | A round that could not be streamed would have fallen back to indexed rounds, which ignore orbits. Only a distant `static_assert` prevented that |
| Recovery | Replays of a refused run shared a counter with internal failures. A stall reason outlived its obstacle while a final operator was copied. Restarts for memory ignored the limit on discards |
| Time | An eviction called `malloc_trim` under a process-wide mutex even if it had released nothing. Two controllers reacted to a slow worker, and each move discarded the caches. A received byte was copied three times |
| Tests | The message-fault tests exercised a checksum in `WorkerGroup` that sockets never use |
| Repeated logic | GF(2) elimination five times, anticommutation four times, the test for symmetric labels three times, two pilots, two containers of message sections, and about ten small functions |
| Dead code | `StepRunner::get_executor`, `compute_cosine_product`, `RunForecast::get_worker_bytes` and `cache_bytes`, `AttemptReport::busy_seconds` |

Of these, the following remain:

- Stripes that the transport has read ahead are not charged. They are at most what the neighbors send in two stages.
- A save's chunks cannot be evicted, nor can links within a step. Links are dropped beforehand if the step may not fit.
- Two controllers react to a slow worker, and the map planner has its own pilot.
- The message-fault tests use the checksum of `WorkerGroup`. The sockets' own checksum has separate tests.

The export was fixed in 948d8d1, with a test.

## Later commits

The lines that each commit after 34befef, up to 4a0e960, added to `src`, without tests, were read as it landed.

| Commit | Finding | Outcome |
|---|---|---|
| f1b0605 | `BranchCache::close_group` raced with an eviction, and a spare list could not be evicted | Fixed in c2be11a; the list has at most 1 MiB |
| 9973064 | A streamed round's window ignored its neighbors' free memory | Fixed in 91c471c |
| 4feb791 | It changes `message_fault_test` | The test is as strict as before |
| 7011607 | The background pilot of the map planner was charged as cache, but could not be evicted | Fixed in c0f332c: it is required memory again |
| `NightTest` | Its workload became the recorded one, and its machines are lost after 60 s instead of 90 | Its bounds are unchanged, and the count of recoveries is still exact. Size forecasts err less; timings and exchange costs now err too |
| 7c3aa71, b6eaace, b49b918 | They change the set-up of four tests | No assertion was removed or relaxed |
| c0f332c | A large streamed operator moves only after its fullest worker has exceeded the target of 1.25 | Deliberate: a move doubled the time of such runs, which reached 1.09-1.28 |

Three sets of 370 small jobs ran on 34befef and on a later commit. 24 of each were refused by both. The others had equal
`points`, except ten after the change to arithmetic 4: nine with angles beyond pi/4, and a conserved spin whose
truncated norms of 1e-16 differ. 200 further jobs with such angles, 162 of them with orbits, agreed within 1e-4 with
their values at cutoff 0.
