# Measurements up to commit 313fcf2

These are the figures that the manual of 313fcf2 held, with its wording. They describe the engines and the scheduler before 0.3.0.
Where another journal entry cites a page of that manual for its figures, they are here.

## One machine

All figures are from commit a234832, with 32 threads on otherwise idle virtual machines with 32 AMD EPYC (Zen 3)
processors, which lack AVX-512. Seconds are those of the whole process, as the median and range of three alternating runs.
Terms are those of the full operator at its peak, and bytes per term are the peak resident memory over that count.

### Workloads

The baseline is release 0.2.0 (09dfcf8), run alternately on the same machine.

```sh
python3 -m benchmarks.compare standard fermions wide --no-peer --baseline BASELINE_BINARY
```

| Workload | Terms | Symmetry order | Seconds | Baseline seconds | Speed-up | Bytes per term | Baseline bytes |
|---|---|---|---|---|---|---|---|
| `hubbard` | 5.7e7 | 8 | 0.978 (0.970-1.22) | 7.69 (7.59-8.47) | 7.9x | 10 | 39 |
| `hubbard_coarse` | 5.6e5 | 8 | 0.119 (0.099-0.134) | 0.177 (0.165-0.193) | 1.5x | 69 | 90 |
| `hubbard_converged` | 5.9e7 | 8 | 0.532 (0.529-0.545) | 2.76 (2.74-2.78) | 5.2x | 13 | 36 |
| `ising` | 5.7e7 | 2 | 2.83 (2.48-2.98) | 4.26 (4.25-4.29) | 1.5x | 61 | 52 |
| `heisenberg` | 1.8e7 | 1 | 0.291 (0.287-0.310) | 0.479 (0.478-0.479) | 1.6x | 32 | 39 |
| `heisenberg_all_branches` | 2.0e7 | 1 | 1.08 (1.08-1.12) | 2.53 (2.50-2.62) | 2.3x | 32 | 49 |
| `ansatz`, with gradient | 2.6e7 | 1 | 0.794 (0.792-0.808) | 1.72 (1.71-1.73) | 2.2x | 39 | 56 |
| `hubbard_off_diagonal` | 5.7e7 | 4 | 1.72 (1.67-1.76) | 7.39 (7.37-7.49) | 4.3x | 16 | 39 |
| `hubbard_periodic` | 3.1e7 | 8 | 0.768 (0.758-0.812) | 2.86 (2.86-2.90) | 3.7x | 17 | 43 |
| `hubbard_flux` | 3.1e7 | 4 | 1.87 (1.80-1.89) | 4.44 (4.42-4.45) | 2.4x | 46 | 39 |
| `hubbard_sweep` | 1.6e7 | 1 | 4.12 (4.07-4.25) | 7.74 (7.67-7.89) | 1.9x | 202 | 266 |
| `hubbard_sweep_6x6` | 1.7e7 | 1 | 8.20 (8.13-8.30) | 9.60 (9.52-9.87) | 1.2x | 394 | 276 |
| `hubbard_by_site` | 1.7e7 | 1 | 1.04 (1.02-1.05) | 1.01 (0.988-1.04) | 0.97x | 45 | 45 |
| `hubbard_chain` | 1.3e7 | 4 | 0.538 (0.505-0.546) | 1.23 (1.22-1.26) | 2.3x | 35 | 45 |
| `hubbard_compiled` | 1.1e7 | 8 | 0.140 (0.140-0.141) | 0.486 (0.472-0.493) | 3.5x | 17 | 42 |
| `kicked_ising` | 3.7e6 | 1 | 0.209 (0.207-0.211) | 0.205 (0.201-0.209) | 0.98x | 57 | 57 |
| `disorder` | 1.5e7 | 1 | 0.629 (0.619-0.634) | 0.871 (0.859-0.895) | 1.4x | 37 | 45 |
| `long_range` | 1.1e7 | 1 | 1.80 (1.73-1.83) | 1.81 (1.81-1.82) | 1.0x | 56 | 56 |
| `large_observable` | 9.0e6 | 1 | 0.239 (0.214-0.246) | 0.313 (0.311-0.327) | 1.3x | 42 | 51 |
| `weight_limit` | 6.4e6 | 1 | 0.870 (0.869-0.898) | 0.913 (0.909-0.916) | 1.0x | 59 | 56 |
| `sweep` | 4.6e5 | 1 | 0.304 (0.274-0.306) | 0.397 (0.376-0.404) | 1.3x | 522 | 682 |
| `noisy_ising` | 4.8e6 | 1 | 0.346 (0.343-0.353) | 0.358 (0.340-0.363) | 1.0x | 56 | 55 |

Baseline bytes are from one run. A sweep holds several points at once, while its terms are those of the largest point.

With `"symmetry": false`, `hubbard` takes 5.37 s (5.32-5.51) and 52 bytes per term. Under a `--memory` of 40 bytes per
term it takes 11.9 s (11.6-12.1) and gives the same `points`.

The last ten workloads have no check values; their final values are within 1.2e-3 of the baseline's. The late values of
`hubbard` are dominated by truncation. All check values hold except one: `hubbard_sweep_6x6` gives -14.093393, where
-14.092376 ± 1e-3 is expected. That value depends on the extra terms that the gradient keeps: without a gradient it is
-14.089692, as in the baseline, and a cutoff eight times smaller moves it by 0.26.

### Small inputs

The 14 small jobs of `benchmarks/feature_jobs.py` have 9e3 to 1e5 terms, and take 20 to 176 ms (medians of 15 alternating
runs). Eight run at 0.96x to 1.2x the baseline's speed. These are slower, with ranges that overlap the baseline's:

| Job | Milliseconds | Baseline milliseconds | Speed-up |
|---|---|---|---|
| `hubbard_compiled` as unrolled OpenQASM | 165 (150-215) | 127 (116-185) | 0.77x |
| `disorder` | 41.5 (36.2-45.7) | 36.3 (30.8-41.5) | 0.87x |
| `kicked_ising` | 19.9 (15.9-23.1) | 18.3 (15.0-20.2) | 0.92x |
| `hubbard_chain` | 19.7 (17.1-24.6) | 18.3 (15.8-21.4) | 0.93x |
| `hubbard_by_site` | 30.8 (23.4-34.5) | 29.1 (22.9-31.8) | 0.94x |
| `long_range` | 37.4 (32.8-41.4) | 35.3 (30.1-44.2) | 0.94x |

### Other programs

`make bench` alternates paulimesh with monoprop, and times monoprop's C++ core alone. monoprop never removes a stored term,
so at the same cutoff it holds more of them where many decay.

### Through a cluster

`hubbard` under `paulimesh run`, and under `paulimesh submit --wait` on a cluster on the same machine. All three give the
same `points`. `python3 -m benchmarks.single_machine features` makes this comparison for other jobs.

| `run` | One worker of 32 threads | Four workers of 8 threads |
|---|---|---|
| 0.953 (0.879-0.965) | 0.943 (0.940-0.947) | 3.05 (3.04-3.12) |

- The last column sets `resources.workers` to 4, which spreads every run from its first step. A job that fits one
  machine is faster without that field, above all a sweep of small points.
- On a cluster, the client, the coordinator and the worker each read the job file. With `keep_operator` a worker also saves
  the operator twice.

### Roofline

`roofline_benchmark`, with all 32 processors busy and 2 GiB of data. Median of three runs:

| Limit | Figure |
|---|---|
| Clock | 2.6 GHz |
| Streaming update in place | 58 GB/s |
| Random read, prefetched | 25 ns for each thread |
| Random update, prefetched | 37 ns for each thread |

The floor of `hubbard` is the sum of the memory accesses of its round groups and sweeps:

| Work | Count | Cost of each | Floor |
|---|---|---|---|
| Gather and scatter a member | 2.3e8 | one random update | 0.26 s |
| Rotate a selected pair | 1.72e8 | 6 bytes streamed | 0.02 s |
| List a new pair | 2.1e7 | one bucket read and one slot update | 0.04 s |
| Sweep a slot | 2.5e8 terms, plus 20% zeros | 26 bytes streamed | 0.14 s |
| Total | | | 0.46 s |

The whole process takes 2.1x the floor.

## Separate machines

`hubbard` at cutoff 9.2e-7 on separate machines, with TLS, default checkpoints and `resources.workers` set. It peaks at
6.43e9 terms, which are stored as 8.17e8 orbits. Its late values are dominated by truncation:
52% of the squared norm remains after step 80. The raw numbers are in `orbit_runs.jsonl` and `orbit_network.jsonl` of
benchmarks/cluster/data. Workers has the figures for
stragglers, pauses, skew and 1,000 workers.

### Hardware

Virtual machines with 4 AMD EPYC cores and 16 GiB, on hosts with other tenants. A fixed one-thread job took 0.6 to 1.4
times the median machine's time. Their network is a software tunnel that uses the same cores, and is far slower than a
physical cluster's. Three machines of each cluster also ran etcd and a coordinator.

| All-to-all exchange among | 3 | 4 | 64 |
|---|---|---|---|
| One byte to each peer, ms | 1.6 | 1.4 | 8.5 |
| 16 MiB from each machine, Gbit/s for each | 1.0 | 1.1 | 1.2 |

### On 64 machines

Commit 8a68eaf. Each column is one run, and `points` was the same in all three.

| | No fault | No fault | One machine destroyed |
|---|---|---|---|
| Wall time | 137 s | 136 s | 193 s |
| Computing, median and slowest worker | 35 s, 69 s | 37 s, 67 s | 45 s, 90 s |
| Moving terms | 12 s | 14 s | 13 s |
| Cores in use on a machine, tunnel included | 1.5 | 1.5 | 1.4 |
| Resident memory, with the cache | 72 GB | 72 GB | 71 GB |
| Bytes on the wire, without repeated layers | 253 GB | 268 GB | 261 GB |
| Branches that cross | 71% | 74% | 74% |
| Message phases | 1,997 | 1,995 | 2,002 |
| Fullest worker over the mean, at the peak | 1.09 | 1.10 | 1.23 |
| Saves | 5 | 1 | 2 |

The median worker computes for a quarter of the time. Otherwise it waits for the slowest worker, which computes twice as
long, and for the network: a worker's 4 GB take 27 s at the rate above, and the phases would take 17 s if they were empty.

The machine was destroyed after 75 s, at layer 275 of 400. The loss was detected within 4 s, and the 63 survivors had
loaded layer 175 within 6 s. The rest of the cost is repeated layers; a shorter `checkpoint.interval_seconds` trades time
in every run against it.

With `"symmetry": false`, one run was stopped after 450 s. It had reached layer 340 with 5.5e9 terms in 319 GB, and had
sent 841 GB. The median worker had computed for 135 s, and the slowest for 210 s.

### On the fewest machines

Three machines hold the job; two have less memory than it used on three. Each column is one run, and had the `points` of
the same commit on 64 machines.

| | 3 machines | 4 machines |
|---|---|---|
| Commit | 91c1473 | 8a68eaf |
| Wall time | 1,196 s | 897 s |
| Computing, median and slowest worker | 900 s, 1,029 s | 542 s, 631 s |
| Resident memory | 39 GB | 43 GB |
| Bytes on the wire | 137 GB | 151 GB |
| Core-hours held (9.7 on 64 machines) | 4.0 | 4.0 |

Here the processors bind. Late steps lack the memory for the cache, and compute about twice as long.

## The night

Seed 0 at scale 1 on 64 virtual machines with 8 AMD EPYC cores and 32 GiB, one run each, stopped after 900 s. The second
column is a build between commits bf31f85 and 4246c88. It has the engine with symmetry orbits, and lacks the scheduler's
waits between resizes and its lower limit on a run's workers.

| | 0.2.0 | With orbits and the plan |
|---|---|---|
| Jobs finished after 900 s | 289 | 299; the last was at layer 391 of 408 |
| Time until 150, 270 and 289 jobs had finished | 64, 277 and 898 s | 47, 214 and 531 s |
| The quench of 6e9 terms | at layer 235 of 400 | finished after 531 s |
| Workers' processor time over all cores | 39% | 28%; 62% in the first 75 s |
| Single-machine core-seconds of the finished jobs | not measured | 50,600, or 99 s of the cluster |
| Resizes; the most of one run | 298; 24 | 302; 5 |
| Suspensions; restarts for lack of memory | 3; 20 | 144; 17 |
| A light user's result, median and 99th percentile | 0.16 and 0.77 s | 0.10 and 0.43 s |
| Estimated over true duration of the finished large jobs | 0.24 and 0.68 (2 jobs) | 0.32 to 18.7, median 0.68 |
| Results compared with `paulimesh run`, all identical | none | 36 |
| Machines: one thread of 0.2.0, ns per branch, median and range | 117 (71-149) | 104 (66-148) |
| Network, all-to-all among 8: one byte; rate of each machine | 2.9 ms; 1.5 Gbit/s | 3.1 ms; 1.4 Gbit/s |

The network is a software tunnel that uses the machines' own cores, and is far slower than a physical cluster's. On it, a
run on two to four machines is slower than on one. The runs that must spread for their memory therefore set the length of
the night, while most cores wait. Seed 1, and the night with machines destroyed, have not been measured.

## Partition maps

`hubbard` runs in round groups. Submitted to local workers with `resources.workers`, it selects 1.72e8 pairs:

| Workers | Values that cross | Bytes on the wire | Exchanges per layer | Terms, fullest worker over the mean | Pairs, busiest worker over the mean |
|---|---|---|---|---|---|
| 4 | 9.0e7 | 1.59 GB | 3.3 | 1.13 | 1.26 |
| 16 | 1.16e8 | 2.17 GB | 2.2 | 1.11 | 1.55 |

The next program measures rounds of single gates, whatever the job's angles.

```sh
cmake --build build --target partition_benchmark
build/bin/partition_benchmark JOB --workers 4 5 16 64 [--cutoff EPS]
```

The program runs the job (see the workloads) with one thread for each worker in one process.
It reports counts, which do not depend on the machine's speed. Each cell is one run at commit 777d52c, through the index and without a pilot run, as
*planned map / random map*.

- *Bytes* are all propagation traffic, with replies, headers and reductions, divided by the crossing branches.
- *Exchanges* are one-way message phases; two make a round trip. They include the exchange batches into which a large round is split,
  of which three overlap.
- *Imbalance* is the fullest worker over the mean when the operator is largest.
- *Moved* is the sum of the terms that plans moved, over the peak term count.

| Workload, cutoff | Workers | Crossing branches | Bytes | Exchanges per layer | Imbalance | Moved |
|---|---|---|---|---|---|---|
| `hubbard`, 1e-5 | 4 | 6.7% / 75.0% | 21.9 / 20.9 | 24.1 / 82.2 | 1.06 / 1.00 | 0.02 |
| | 5 | 8.7% / 80.0% | 22.1 / 20.9 | 30.0 / 73.1 | 1.14 / 1.00 | 0.01 |
| | 16 | 12.2% / 93.7% | 21.9 / 21.0 | 22.2 / 26.5 | 1.06 / 1.00 | 0.09 |
| | 64 | 17.5% / 98.4% | 22.3 / 21.6 | 23.1 / 25.5 | 1.17 / 1.00 | 0.12 |
| `ising`, 1e-6 | 4 | 6.1% / 75.0% | 19.8 / 18.9 | 34.0 / 112.2 | 1.12 / 1.00 | 0.04 |
| | 5 | 5.7% / 79.9% | 19.6 / 18.9 | 19.1 / 70.4 | 1.17 / 1.00 | 0.14 |
| | 16 | 11.1% / 93.7% | 19.9 / 19.0 | 17.0 / 20.7 | 1.12 / 1.00 | 0.20 |
| | 64 | 15.2% / 98.4% | 20.9 / 20.0 | 18.4 / 19.7 | 1.22 / 1.01 | 0.31 |
| `heisenberg`, 1e-4 | 4 | 16.6% / 75.0% | 19.1 / 18.4 | 55.3 / 406.7 | 1.02 / 1.00 | 0.01 |
| | 5 | 56.4% / 80.0% | 18.7 / 18.4 | 210.2 / 285.2 | 1.00 / 1.00 | 0.18 |
| | 16 | 69.1% / 93.8% | 18.6 / 18.4 | 45.2 / 43.5 | 1.01 / 1.01 | 0.21 |
| | 64 | 98.4% / 98.4% | 19.0 / 19.0 | 36.8 / 36.5 | 1.01 / 1.01 | 0.00 |
| `ansatz`, 3e-6 | 4 | 4.8% / 75.0% | 43.8 / 42.2 | 43.8 / 280.2 | 1.26 / 1.00 | 0.15 |
| | 5 | 5.8% / 80.0% | 42.7 / 42.3 | 41.1 / 212.0 | 1.20 / 1.00 | 0.18 |
| | 16 | 18.5% / 93.8% | 42.8 / 42.3 | 34.2 / 41.5 | 1.19 / 1.00 | 0.70 |
| | 64 | 98.4% / 98.4% | 42.9 / 42.9 | 30.3 / 30.2 | 1.01 / 1.01 | 0.00 |

`ansatz` computes a gradient, so its records are larger. With many workers the fixed traffic of each exchange
is a larger part of the bytes, and more so for a small operator.

## Stragglers, checkpoints and many workers

All runs are of `hubbard` on AMD EPYC virtual machines, and every disturbed run gave the `points` of an undisturbed one.
benchmarks/README.md has the commands. Bold figures miss their target.

### One slow machine of 16

Commit b642b24, cutoff 6e-6 (1.5e8 terms). Machines of 2 cores, with 0.92 Gbit/s each in an all-to-all exchange. The cases
ran in turn, three times. The target is 1.3 times the undisturbed time at a fifth of the speed.

| Slow worker | Seconds | Ratio | Reaction |
|---|---|---|---|
| None | 65.4, 64.0, 67.6 | | |
| Runs for 2 ms of every 10 | 78.6, 86.2, 85.4 | 1.20, **1.35**, 1.26 | Evicted at layer 150-160 of 400 |
| 185 Mbit/s, a fifth | 67.3, 71.7, 75.9 | 1.03, 1.12, 1.12 | None |
| 50 Mbit/s, an eighteenth | 77.4, 112.1, 86.4 | 1.18, 1.75, 1.28 | Evicted at layer 155-180 |

A stalling worker is noticed only once its computing time stands out, and until then it delays every exchange. That, the
eviction and the lost sixteenth make up the ratio.

Nine undisturbed runs, of this commit and two shortly before, evicted nobody. In four, one machine's cost was about twice
the median for several steps, and its share shrank once. The six runs of 64 workers below changed no share.

### Random pauses

Commit 02f7c2e, cutoff 2e-5, 64 single-threaded workers on an idle machine of 32 cores (Zen 3). Each worker pauses for 10 ms
at random times. A layer's time is a fifth of its step's, so the quantiles are over 80 steps.

| | Seconds | Pauses of a worker | Loss over one worker's paused time (target: 6) | Layer, median | 99th percentile |
|---|---|---|---|---|---|
| Undisturbed | 17.6, 16.6, 17.5 | | | 32-34 ms | 120-129 ms |
| With pauses | 59.0, 60.7, 59.7 | 849-891; 8.9-9.3 s | 4.65, 4.72, 4.65 | 137-139 ms | 280-297 ms |

### Cost of checkpoints

Cutoff 2.6e-6 (7.9e8 terms) on 8 machines of 4 cores, with the default interval; commit 777d52c. The slowdown compares the
steps during a copy with the two before and the two after. scaling.md has the full-size job.

| Job | Saves | Standstill | Slowdown | Share of the job (target: 10%) |
|---|---|---|---|---|
| 244 s | 2 | 3.0 s | 11.1 s | 5.8% |
| 243 s | 1 | 0.6 s | 4.4 s | 2.1% |
| 245 s | 1 | 1.4 s | 7.3 s | 3.6% |

The cost of the next save is extrapolated from the term count, so after one costly save a growing job may go on for
minutes without another: 3 minutes in the last two runs.

### Skew and resizing

Commit 4cd3026, one machine of 8 cores (Zen 5).

One of 16 workers, as threads of one process, starts the second half of a job (cutoff 1.5e-5) with 5 times the mean. It
takes 12.6, 12.2 and 12.5 s, against 11.8, 12.8 and 12.9 s from a balanced start: 0.96 to 1.07 times (target: 1.2). At the
peak the fullest worker has 1.20 times the mean (target: 1.25).

One job (cutoff 8e-6) on workers of different sizes, without a restart or a recovery:

| Event | Threads of the members | Their terms before the next event, % |
|---|---|---|
| The job spreads | 4, 2 | 68, 32 |
| It spreads further | 4, 2, 1, 1 | 49, 26, 13, 13 |
| A worker joins at layer 200 | 4, 2, 1, 1, 4 | 35, 17, 8, 9, 31 |
| One is drained at layer 280 | 4, 1, 1, 4 | 42, 11, 10, 37 |

### 1,000 workers on one machine

Commit be58377, 4,096 partitions, 8 steps at cutoff 1e-7 (2.5e5 terms). One worker was killed after the first checkpoint,
and the job finished after one recovery. One run, on 24 cores that other programs were using too; it took 485 s.

| | Descriptors | Threads | Peak resident memory | Processor time |
|---|---|---|---|---|
| A worker, median and maximum | 81, 98 | 8 | 24, 25 MiB | |
| The leader, for each worker | 2 | 2 | 0.7 MiB | 0.8 ms a second, with the other two coordinators |

Eight cores are too few for 1,000 workers: heartbeats time out, and the job restarts again and again.

## Control plane

The load is 1,000 model workers, which speak the control protocol and compute nothing, 3,080 to 3,350 queued jobs, about
1,100 running ones, and 40 clients that each send five requests a second. A year is 110,000 to 120,000 finished jobs,
whose files are on three workers. Commit 1381ebb, with all processes on one idle 32-core AMD Zen 3 virtual machine;
median and range of three alternating runs:

```sh
python3 -m benchmarks.control_plane --stages history --directory year
python3 -m benchmarks.control_plane --stages takeover load --queued-jobs 3400 --seconds 15 [--directory year]
```

| | No history | A year of jobs |
|---|---|---|
| API latency under load, median | 2.1 ms (1.8-2.1) | 2.4 ms (2.3-2.5) |
| The same, 99th percentile (target: 100 ms) | 29 ms (28-35) | 43 ms (39-44) |
| Submissions alone, 99th percentile | 41 ms (35-43) | 49 ms (48-63) |
| Leader under load | 0.71 cores, 320 MiB | 0.81 cores, 660 MiB |
| From killing the leader to the next finished job | 3.7 s (3.6-3.7) | 4.7 s (4.3-4.7) |
| From killing the leader to a list of finished jobs | 3.7 s (3.6-3.7) | 6.5 s (6.3-6.7) |
| A small job just after a start, from submission to result, 99th percentile | 12 ms (12-14) | 67 ms (65-80) |
| etcd's database, of a quota of 8 GiB | under 1 MiB | 450 MiB |

The two times after killing the leader were measured with a lease of 3 s. It lasts 4 s, so add one second.
For about ten seconds a new leader counts the copies of all finished jobs' files, which delays small jobs. The year was
run in 200 s, so more than half of its database is history that etcd has yet to compact and reuse.

## Corrections

Each row is one propagation of the job at the given cutoff. To get `values` and `corrections` for it, run the job with a list
of cutoffs. Errors are the largest over the steps. Seconds are processor time on one thread, the median and range of
three alternating runs, on a 32-core AMD EPYC virtual machine with AVX-512 that other processes overloaded.

The quench is `examples/hubbard.json` with the observable Z on the spin-up qubit of site (6, 6). Its errors are measured
against corrected runs of 2.8e8 terms, which are uncertain by about 1e-5 over 20 steps and 3e-3 over 40. The other errors
are against state vectors.

| Job, steps | Value | Cutoff | Terms | Error | Seconds |
|---|---|---|---|---|---|
| 12x12 quench, 1-20 | plain | 5e-8 | 1.3e8 | 2.0e-4 | 27.7 (23.5-28.5) |
| | plain | 6e-7 | 8.9e6 | 8.1e-4 | 1.5 (1.3-1.8) |
| | corrected | 6e-7 | 8.9e6 | 1.6e-4 | 2.8 (2.5-3.5) |
| | corrected | 3.5e-6 | 1.3e6 | 1.8e-4 | 0.68 (0.64-0.73) |
| 12x12 quench, 1-40 | plain | 3.5e-6 | 9.5e7 | 9.2e-3 | 28.9 (22.9-30.4) |
| | corrected | 7e-6 | 3.0e7 | 9.2e-3 | 16.8 (14.7-17.8) |
| | corrected | 2e-5 | 4.9e6 | 1.1e-2 | 2.8 (2.8-3.5) |
| 4x4 quench, 1-40 | plain | 3e-6 | 5.5e7 | 8.9e-3 | 13.3 (12.7-15.9) |
| | corrected | 1.8e-5 | 3.5e6 | 9.4e-3 | 1.4 (1.2-1.9) |

Errors do not fall steadily with the cutoff. Over 20 steps the corrected error is up to 2.7e-4 between the two corrected
rows, and stays below 2e-4 from 6e-7 on. Over 40 steps it is up to 1.4e-2 between them. On 4x4 it is 3.7e-3 at cutoff 4e-6 and
8.5e-3 at 2e-6.

| Spin model, steps | Cutoff | Terms | Plain error | Corrected error | Seconds, plain / corrected |
|---|---|---|---|---|---|
| critical transverse-field Ising, 4x6, 1-20 | 1e-5 | 5.0e4 | 4.0e-3 | 2.9e-4 | 0.05 / 0.31 |
| the same, 1-40 | 2e-5 | 1.5e6 | 7.8e-3 | 2.3e-2 | 1.9 / 5.2 |
| XXZ from the Neel state, 4x5, 1-10 | 2e-5 | 2.8e5 | 2.9e-2 | 8.6e-3 | 0.18 / 0.74 |
| the same, 1-20 | 5e-5 | 1.7e6 | 0.14 | 0.16 | 1.5 / 4.4 |
| XXZ brickwork at angle 0.5, 4x6, 1-2 | 1e-3 | 1.9e5 | 1.6e-3 | 0.47 | 0.05 / 0.58 |

## Error bars

`python3 -m benchmarks.accuracy.calibrate` compares the bars with exact values from state vectors and density matrices of 9
to 32 qubits. Each problem runs at the tolerances 1e-1, 1e-2 and 1e-3 with `max_terms` 3e5, and with three lists of cutoffs.
The figures do not depend on the machine.

| Problems, kind of job | Values | Error above the bar | Largest error / bar | Median bar / error |
|---|---|---|---|---|
| tuning, tolerance | 485 | 0.0% | 0.95 | 13.3 |
| tuning, list | 485 | 0.2% | 1.01 | 12.3 |
| tuning, gradient | 192 | 0.0% | 0.29 | 33.9 |
| held out, tolerance | 349 | 1.1% | 1.16 | 16.3 |
| held out, list | 349 | 1.1% | 1.37 | 15.1 |
| held out, gradient | 162 | 0.0% | 0.54 | 17.2 |

The constants were chosen on 13 tuning problems: Hubbard quenches with doping and a lattice mean, Ising and XXZ models,
circuits with large angles, depolarizing noise, and variational energies. 11 held-out problems were first run afterwards:
the open 4x4 lattice at U = 4 with a hole, a spin correlation, an attractive model, a large time step, a mean magnetization,
a domain wall, a Floquet circuit, amplitude damping, and other variational energies.

At large angles the bars are often 50 to 300 times the error, so a tolerance costs more there than it needs to. Cutoffs far
too coarse for a problem can all miss the same terms: over all cutoffs of the tuning problems, 0.8% of the errors exceeded
their bar, by up to 1.5 times (journal).

## Round groups against single gates

Against exact state vectors over 20 steps, at four or five cutoffs each, compared with the rule for single gates:

| Problem | RMS error | Peak terms |
|---|---|---|
| Hubbard 3x4 and 4x4 | 0.94-1.02x | 0.98-1.02x |
| Transverse-field Ising 4x6 | 1.15-1.17x | 0.91-0.97x |
| XXZ 4x5 | 0.97-1.12x | 1.04-1.06x |

## Retained norm and time step

For the 12x12 Hubbard quench after 20 steps of 0.025, whose value is about -0.223:

| `cutoff` | terms | value | `truncated_norm_squared` | `truncated_l1` |
|---|---|---|---|---|
| 1e-5 | 327,471 | -0.2080 | 1.8e-4 | 124 |
| 1e-6 | 4,723,794 | -0.2245 | 2.3e-5 | 153 |

At cutoff 1e-5, 99.98% of the squared norm is retained and the value is off by 7%.

The same quench to time 0.5:

| dt | at `cutoff` 1e-5: terms | value | `cutoff` scaled with dt | terms | value |
|---|---|---|---|---|---|
| 0.05 | 582,639 | -0.2149 | 1e-5 | 582,639 | -0.2149 |
| 0.025 | 327,471 | -0.2080 | 5e-6 | 761,995 | -0.2168 |
| 0.0125 | 181,705 | -0.2041 | 2.5e-6 | 844,136 | -0.2176 |
| 0.00625 | 74,084 | -0.2093 | 1.25e-6 | 884,499 | -0.2179 |

## Estimates

With pilots of a hundredth of the terms, on ten benchmark workloads of 4e6 to 3e7 terms, the prediction was 0.8 to 1.7
times the measured terms and 0.9 to 1.5 times the measured memory (`python3 -m benchmarks.estimate_accuracy`). On 32
idle cores, four workloads of 3e7 to 6e7 terms gave 0.65 to 0.76 times the measured time; the model assumes idle cores.
An observable of 1e5 terms needs larger pilots, and is reported as `uncertain` without them.

## Compiler

`python3 -m benchmarks.compiled_circuits` runs 20 steps of the 12x12 Hubbard circuit at cutoff 3e-7 (18 million terms) on
4 threads, in each form in turn. Seconds are those of the whole process: the median and range of three runs, on a
32-core AMD EPYC virtual machine that other processes kept busy.

| Circuit | Seconds | Time ratio | Memory ratio |
|---|---|---|---|
| plain rotations | 1.05 (0.83-1.95) | 1.00 | 1.00 |
| CNOT ladders | 1.02 (0.80-2.19) | 0.97 | 1.06 |
| CNOT ladders, unrolled OpenQASM | 2.03 (1.88-2.83) | 1.94 | 1.45 |
| CNOT ladders, snake order with interleaved spins | 1.21 (0.92-1.24) | 1.16 | 1.14 |
| CNOT ladders, random order | 1.31 (1.28-1.34) | 1.26 | 1.25 |
| CNOT ladders, qubits relabelled at random | 0.98 (0.95-1.11) | 0.94 | 1.10 |
| fermionic swaps | 1.15 (0.91-1.20) | 1.10 | 1.03 |
| fermionic swaps, unrolled OpenQASM | 1.43 (1.19-1.66) | 1.37 | 1.18 |

Every form compiles to the same number of rounds, the same generator lengths and a group of order 8. The difference is
the circuit itself: the 431,040 gates of the unrolled ladders have to be read, and take about 100 MB.

`compile_benchmark` times `compile_program` alone, on one thread, for a million gates: a brickwork that alternates random
single-qubit rotations with the named two-qubit gate. Median and range of three runs at commit 3fe298c, on the same busy
machine. The `hubbard` workload compiles in about 1 ms, and the search for its symmetries takes about 2 ms.

| Gate | 288 qubits | 1,024 qubits | 4,096 qubits |
|---|---|---|---|
| `cx` | 1.16 s (1.08-1.29) | 1.22 s (1.07-1.34) | 1.69 s (1.66-1.88) |
| ZZ rotation | 1.38 s (1.31-1.51) | 1.34 s (1.28-1.57) | 1.96 s (1.69-1.99) |

## Models

12x12 sites, 20 first-order steps of 0.025 (0.05 for Heisenberg), the spin of site 78, and cutoff 1e-6. The Hubbard models
have U = 4 and start in the Neel state. `python -m benchmarks.models` gives these seconds, from Python with 4 threads: the
median and range of three runs, on a 32-core AMD EPYC virtual machine that other processes kept busy.

| Model | Seconds | Terms |
|---|---|---|
| Hubbard | 0.13 (0.13-0.13) | 2,241,526 |
| the same, from OpenFermion's `fermi_hubbard` | 0.19 (0.18-0.21) | 2,578,390 |
| triangular | 0.72 (0.64-0.74) | 11,708,036 |
| honeycomb | 0.06 (0.06-0.06) | 491,430 |
| flux 1/4 | 0.14 (0.13-0.14) | 2,292,746 |
| pulse, last step | 0.48 (0.47-0.55) | 2,346,206 |
| pulse, every fifth step | 0.67 (0.65-0.71) | 2,346,206 |
| pulse, every step | 1.73 (1.68-1.84) | 2,346,206 |
| from a singlet covering | 0.17 (0.15-0.24) | 2,241,526 |
| from a mixed product state | 0.15 (0.14-0.16) | 2,241,526 |
| from a Fermi sea | 1.28 (1.25-1.35) | 2,241,526 |
| Heisenberg, from the Neel state | 1.51 (1.36-1.73) | 10,603,998 |
| Ising with field 1, from all up | 0.03 (0.03-0.03) | 47,480 |

## Python interfaces

`python python/benchmarks/time_interfaces.py --repeats 3`, run three times on an idle 32-core AMD EPYC virtual machine
with 2 threads for the engine, Python 3.11 and Qiskit 2.6. Figures are the median of the three medians and the range of all
nine calls. "From Python" runs from the library's object to NumPy arrays. "Binary alone" is `paulimesh run` on the same job,
already converted. Except for the Hubbard job (12x12, 80 steps, cutoff 1e-4), the jobs are chosen to give the engine little
work, so that the interface shows.

| Input | From Python, ms | Binary alone, ms |
|---|---|---|
| Qiskit, 300 gates | 15 (10-139) | 10 (8-14) |
| Qiskit, 96,000 Hubbard rotations in 80 `PauliEvolutionGate`s | 1,369 (1,306-1,675) | 1,218 (1,096-1,446) |
| Qiskit, 96,000 standard gates | 513 (427-718) | 117 (101-165) |
| Qiskit, 96,000 gates with parameter expressions | 827 (773-1,112) | 141 (135-213) |
| OpenQASM 3, 300 gates (one run of nine calls, busy machine) | 33 (27-45) | 18 (12-25) |
| OpenQASM 3, 96,000 gates (the same) | 367 (311-564) | 292 (208-359) |
| `SparsePauliOp`, 1e5 terms | 418 (407-484) | 208 (185-259) |
| `SparseObservable`, 1e5 terms | 403 (384-482) | 198 (183-233) |
| `QubitOperator`, 1e5 terms | 559 (521-632) | 204 (182-278) |
| `run`, 40 parameters, 1 point | 11 (9-14) | 8 (7-11) |
| `run`, 40 parameters, 1,000 points | 506 (472-563) | 433 (402-464) |
| `Estimator`, 1 point | 12 (11-18) | 9 (8-13) |
| `Estimator`, 1,000 points | 580 (507-647) | 449 (427-521) |
| `Objective` call, 40 parameters | 12 (8-14) | 10 (8-12) |
| `Objective` call, 1,000 parameters | 37 (28-43) | 33 (26-35) |
| `to_dataframe`, 1 point; 1,000 points | 1 (1-2); 21 (19-26) | |
| PNG plot, 1 point; 1,000 points | 380 (330-616); 408 (388-486) | |

Conversion costs 4 to 7 microseconds for each Qiskit gate and 2 to 4 for each observable term, once for each job.
OpenQASM is not converted: the binary checks it when the job is built, and reads it again when the job runs.
