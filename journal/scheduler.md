# Scheduler

Problem: users state no sizes, operators grow by six orders of magnitude, and an attempt that runs out of memory loses
everything since its checkpoint.

## Decisions

- Threads can change at any step for free, and memory cannot. So threads are divided anew in every pass, by fair share,
  and memory follows a fixed order of precedence. A fixed order is what rules out deadlock and starvation.
- Precedence is by start time and not by submission: otherwise a heavy user's 50th queued job would, on starting, suspend
  a light user's job that was submitted later.
- A full worker takes an extra run instead of suspending one first. Single-threaded runs share a core at no loss, and
  the light user does not wait for a checkpoint.
- Strict fair share makes the largest jobs late: among 40 users, one that needs a whole machine gets 0.8 threads.
  Longest remaining work first would instead make every small job wait for the ten largest. So only runs that cannot
  catch up later go ahead of fair share, and only on half of the threads. The figures are in night-batch.md.
- A priority acts on another user's job only while that user has more usage. An absolute priority would be set to its
  maximum by everyone. A job's position in the memory order is computed once, because an order that followed usage would
  let two jobs suspend each other in turn.
- Usage is stored in the cluster record, which older coordinators read without it. Storing it in every pass would cost an
  etcd transaction each; every 5 s loses at most a twelfth of the average's time constant.

## Memory margins

Six Hubbard jobs of 2.25 million terms (107 MB each) on three workers with 106 MB for attempts; one run each, on a
loaded machine:

| Version | Time | Out-of-memory restarts | Suspensions |
|---|---|---|---|
| Plan with all memory; resume or spread as soon as the need fits | 41 s | at least 7 | over 25 |
| Plan with 85%; leave earlier runs and the resumed run 50% to grow | 23.5 s | 0 | 14 |

In the first version a run spread into memory that an earlier run claimed 0.3 s later, and steps outgrew their estimates
on a full worker. The two margins were added together and not measured apart. All results equalled the local run's.

## Tried and removed

- Restarting a preempted run after 60 s whether or not a thread was free. On the simulated cluster these restarts filled
  every worker past its limit of extra runs, and 7 of 10 light users then waited more than 5 s. Such a run now waits for
  its user's turn, and reserves memory only from then on.
- Straggler detection from heartbeats. It sampled two steps a second and could not see a slow network, and would have
  competed with the members' own share balancing. The leader now only evicts the worker that they name.
- Spreading by step time. Step time includes waiting for the network, which spreading increases, so the rule would have
  fed itself. It uses the time spent computing.
