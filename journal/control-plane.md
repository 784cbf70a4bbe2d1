# Control plane

Problem: three coordinators have to carry 1,000 workers, 3,000 queued jobs and a year of finished ones, change their
leader without interrupting a job, and add little to a job that computes for a millisecond.

Up to the section "A year of jobs on an idle machine", all figures are from `python3 -m benchmarks.control_plane` (TLS, three etcd members) on a 32-core machine that other
work kept at a load average of 40 to 140. They are upper bounds, the tails above all.

## Decisions

- **Declarative messages.** Commands with acknowledgements need a recovery path for each command. Complete states need
  none, and let a new leader rebuild attempts and file locations from the workers, so starting an attempt costs no etcd
  write.
- **One way to copy a file.** A member writes to its own disk, and the leader orders the partner to fetch it, exactly as
  for a lost copy. A 0.4 MB checkpoint was committed 28 ms after its write began.
- **Boost.Beast with a thread for each connection**, so that long polls can block. With 2,000 connections the leader used
  0.9 cores and 330 to 380 MiB.
- **Each transaction names its predecessor.** Fencing by the leader key alone lets a write that timed out be applied
  after a later one of the same leader.
- **Small blobs start in etcd.** A submission or result then costs one transaction and no worker: 11 to 29 ms from
  submission to result at the median.

## A year of jobs

110,000 jobs were run in 6 to 10 minutes. The archiver moved only about 100 blobs a second, so etcd still held most of
them: a worse state than a real year leaves.

| Version | First job after the leader is killed | All jobs listed | Latency under load, median / p99 | Load average |
|---|---|---|---|---|
| The leader loads all blobs at its election; the archiver scans them under the lock | 20.4 s | 30.1 s | 7 / 339 ms | 42 |
| Blobs are read on demand; the archiver has a queue | 4.0 s | 17.9 s | 13 / 229 ms | 125 |

The first version assumed that etcd never holds more than the 16 MiB threshold. etcd's database was 406 and 363 MiB,
history included, and the leader's memory 300 MiB.

## Latency under load

Without a history, three runs of each version, one version after the other. The update pass is the busiest thread; most
of its time is cache misses in five traversals of the active jobs.

| Pause after an update pass | Status request, p99 | Load average |
|---|---|---|
| 2 times its duration | 148, 141, 191 ms | 55 to 61 |
| 8 times its duration | 74, 88, 38 ms | 41 to 54 |

Wrong guess: that the tail was only the machine's noise. `/v1/health`, which takes no lock, had a p99 of 2 to 5 ms in
the second three runs, so the tail is waiting for the state's mutex. An index of started jobs, and parsing heartbeats
into a queue that one thread applies, are the next things to try. The year's figures above have the factor 2.

## Sweeps of small points

A sweep of 1,000 one-gate points on 6 threads, alternating, median of five in each of three runs:

| Runs sent for each thread | Seconds |
|---|---|
| 1 | 1.06, 0.95, 0.90 |
| 4 | 0.76, 0.73, 0.65 |

`paulimesh run` took 0.26 to 0.38 s for a similar sweep with gradients. An attempt that covers several runs would remove
the thread and the messages for each run, but needs a second kind of attempt on both sides.

## A year of jobs on an idle machine

past-measurements.md has the outcome. "Idle" is a 32-core Zen 3 virtual machine, and "shared" the development machine at a
load average of 10 to 40. Old and new ran alternately.

| Change | Measure | Before | After |
|---|---|---|---|
| The archiver sends the blobs of 32 jobs over one connection. TLS handshakes had been 46% of the leader's time | 16,000 jobs run and archived, idle. The jobs alone take 17 to 21 s | 33, 32, 29 s | 24, 21, 23 s |
| Finished jobs load in 16 key ranges on four threads | From killing the leader to a list of a year, shared | 16.3, 16.3, 15.9 s | 6.8, 6.5, 7.2 s |
| Preemption compares users without looking them up | Median processor time of an update pass, 4,000 jobs, shared | 33, 38 ms | 27, 30 ms |
| The planners share one array of the active jobs, instead of walking their tree | The same | 27, 30 ms | 21, 31 ms |
| A pool allocator for jobs, runs, attempts and workers (not kept) | The same | 21, 31 ms | 21, 23 ms |
| The interval between scrubs grows by 0.2 ms for each file | An idle worker with 130,000 files, shared, one run | 0.33 cores | 0.03 cores |

The three rows on the pass have two runs each, and only the first is clear of the noise. The pool allocator would also hide
these objects' lifetimes from AddressSanitizer. The pass had taken about 17 ms before the scheduler used forecasts. With
forecasts and without these changes, p99 reached 200 to 340 ms with a year of jobs while the machine had more runnable
threads than cores: every request still waits for the pass under one mutex.

The archiver now kept pace with 555 jobs a second over the whole year. On the shared machine, a database of 360 MiB with
120,000 jobs had 196 MiB in use after two idle minutes, or 1.7 KiB for each job.

Once a new leader has counted the copies, a year no longer shows in small jobs: 12.0 to 12.6 ms at the median, against
10.2 to 12.1 ms for an empty cluster beside it (shared, three runs). Under load it still costs half as much again at p99.
In that benchmark the three real workers are stopped, so the leader keeps revisiting 110,000 jobs that lack copies.

For the slow list, the ranges and the threads were changed together, so
their shares are not known.
