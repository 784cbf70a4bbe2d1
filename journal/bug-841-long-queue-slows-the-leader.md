# Bug 841: a long queue slowed submissions, small jobs and fail-overs

A model tester measured 68 submissions a second at 17,000 active jobs instead of 450, 2.2 s for a small job behind 10,000 sweeps,
and 57 s for 3,000 small jobs through `submit --output-directory`, on four cores.

All figures below are single runs of `python3 -m benchmarks.long_queue`, with the whole cluster on two cores of a machine whose
load was 60 to 200. They show directions, and are no benchmark. The targets of 12 s for the batch and 4 s for a fail-over were not reached
there, and have not been measured on idle cores.

| | 0.6.0 | Now |
|---|---|---|
| 3,000 small jobs | 80 s | 47 s |
| Their processor time in etcd, coordinators and workers | 46, 26 and 57 s | 21, 24 and 23 s |
| Accepting 10,000 sweeps of 40 users | 249 s | 46 s |
| A small job behind them, median of 15 | 7.6 s | 0.19 s |
| The first small job after the leader's process is killed | over 60 s | 11 s |

Of the 11 s, 4.1 s are the lease, 5.6 s the reading of 10,000 records from three etcd members, and 1.4 s the adoption and the job.

## Causes and changes

| Cause | Change | Gain by itself |
|---|---|---|
| Each submission counted its user's jobs by a scan | A counter for each user | Not measured separately |
| Each update visited all active jobs seven times, and planned 12 runs of each | Jobs that have never started are in an index for each user, and an update visits its front | With the counter, the sweeps were accepted in 54 s |
| With more waiting users than threads, longer runs held all extra slots, so a new small job waited for its pilot | One more slot for short jobs, and for a probe of 1 s of any new job | A small job took 0.2 s instead of 5.2 s; the load was also lower |
| At cutoff 0 the pilots descended through about 25 cutoffs. They took 62% of the workers' time in the batch | They go to 0 once they truncate nothing | The workers took 25 s instead of 53 s |
| Each segment of a table cleared a huge page for its bitmaps, outside any budget | The first segment's bitmaps use small pages | The workers took 55 s instead of 66 s |
| `submit` sent one request at a time | Up to 1% of a batch at a time, at most 32 | None on two saturated cores: 79 s |
| The leader sent transactions back to back, with few writes each | After one with 12 writes, the next waits up to 15 ms for 60 | etcd took 21 s instead of 29 s |

## The backlog

A pass sees, of each user, the jobs that start next, those whose pilots are next, and the largest ones if they may be critical. The last
two groups cannot start out of order unless they are critical. The other jobs count in the makespan by their sums, and a cursor refreshes their
estimates and messages. A job that waits for memory, an identical run or its job file leaves the backlog, so that it hides no later job.
A queue of such jobs therefore costs as much as before. Up to 400 active jobs, a pass sees all of them.

## Wrong guesses

- That the command line was the batch's bottleneck. With concurrent requests the cluster's own processor time was.
- That a pilot which truncates nothing reports a truncated norm of 0. Rounding leaves 2e-16, so the first version saved nothing.
- That the slow small job was only the leader's pass. With short passes it still took 5.2 s.

## Rejected, without an implementation

- A route for batches of jobs. It would keep the exact order of a batch, but needs its own limits and a fallback for earlier coordinators.
- A full pass at a lower rate. It would hold the lock for as long as before.
- Delaying every transaction. A sequential client needs six for each job.

## Tests

`BacklogTest`, `BacklogOrderTest`, the `FairShareTest` cases for tiny jobs, and the slow
`tests/faults/capacity/submissions_slow_down_beyond_10000_jobs.py`.
