# The night at full size

All runs used machines of 8 cores and 32 GiB, one run each. With 313fcf2, 297 of 300 jobs had finished after 825 s.

| Commit | Seed | Machines | Seconds | The tail, and what changed afterwards |
|---|---|---|---|---|
| 0b60398 | 0 | 64 | 158 | Floquet on 4 machines, 14,800 phases: the planner ignored the cost of crossing gates in streamed rounds. The scheduler's exchange costs were half the real ones, and three runs went 98-150 s without a save |
| d22e451 | 0 | 64 | 153 | Three spread quenches at 1.6-1.9x their prediction. Every message was sent as two frames (fixed in c4044f5) |
| d22e451 | 1 | 64, one lost | 224 | A young run's corrected memory forecast was 2.7x too high, so it was discarded four times and lost 120 s |
| 3b52167 | 0 | 64, one lost | 122 | The periodic and the open quench |
| 3b52167 | 1 | 63 | 177 | One Floquet job with a list of cutoffs, 40 s after all others. Its trace was not read |
| 3b52167 | 0 | 63 | 137 | Not read. It followed two nights on the same leader, and the median user took 71 s instead of 44 |

The last three runs have the same 300 results as those of d22e451. The two lost machines were not injected faults, and
their cause is unknown; a lack of memory on the machine is not excluded. The night with two machines destroyed, and the
night's core-seconds under `run`, were not measured.

## The lost machines

One of the two has a trace. Its worker used 7.6 of its 25.2 GB two seconds before the loss, while twelve others reached 21-25 GB in
that night and survived. So that worker's budget was not the cause. By default a worker's resident memory, with what the allocator
retains, is checked against 80% of the machine's, which leaves 6.7 GB there; checkpoint pages are reclaimable. A lost machine's own
records are lost with it, so each heartbeat now carries the kernel's available memory, and the leader logs the last value.

## Single large jobs

- `hubbard` with 5.9e9 terms on 64 x 8 cores took 92 s (0b60398, with the doubled frames): 4,664 phases of about 20 ms, a
  fullest worker at 2.3x the mean, and under 2 of 8 cores busy in the workers.
- With 1.04e11 terms it took 894 s (5346d66). A machine was destroyed after 254 s; computing resumed 24 s after its loss
  was reported, from two steps earlier. 1.6e10 terms were moved in all, more than the 1.3e10 stored at the peak, and one
  step before the failure took 55 s instead of 11. Moves that keep the caches are the likeliest gain.

## What the sanitizers found late

They first ran after the engines were merged, and found a use after free when a run fails in a scaling pass, and two
unused out-of-bounds reads in the correction for odd Majorana strings. Release builds had passed every test and the audit.

## Release 0.3.0

Virtual EPYC machines whose speeds differ by up to 2x. Eight of them (Zen 5) exchanged an empty message in 3.2 ms, and
2 and 16 MiB each at 143 and 203 MB/s. The runs of bf41337 below used separate machines, but overlapped in time.

### Nights on 64 x 8 cores

One run each. Every finished job has the `points` of the same seed's night at d22e451. Neither seed is held out any more.

| Commit | Seed | Seconds | Resizes, suspensions | Restarts for memory | Light user, p99 | Estimated over true duration |
|---|---|---|---|---|---|---|
| shortly before 6f82ca5 | 0 | 117.7 | 8, 0 | 0 | 0.31 s | 0.83-1.81 |
| shortly before 6f82ca5 | 1 | stopped at 170 with 299 jobs | 3, 3 | 1 | 0.73 s | 0.66-1.39 |
| bf41337 | 0 | **115.5** | 7, 0 | 0 | 0.46 s | 0.72-1.57 |
| bf41337 | 1 | **117.3** | 1, 0 | 0 | 0.51 s | 0.78-1.22 |
| bf41337 | 0, two machines destroyed | **123.6** | 4, 6 | 0 | 0.54 s | 0.62-1.29 |

The destroyed machines were members of the two widest runs, 44 and 47 s after the start. No machine was lost otherwise,
and each kept at least 6 GB available.

The tail of seed 1 was an engine fault, which I had left unread in the earlier trace. After a resize, a job with a list of
cutoffs ran one step through the index, at 41 bytes for each term.

**Missed: within 2x of the core-seconds under `run`.** Those are 13,900 and 12,800, or 27 and 25 s of the cluster, so the
nights take 4.2x and 4.7x. Jobs of up to 1.5e8 terms ran on one thread with equal `points` (243 and 242 of them). The
others are scaled by their branches, which understates them: with a limit of 6e7 terms the sums were 9-12% lower. The
workers used 25,000-26,000 core-seconds and 42-44% of the cores. Larger operators and spreading so double the work, and
cores idle in the exchange and in the tail. The attempts were independent batches
([orbit-exchange.md](orbit-exchange.md)), local rounds ([partition-planner.md](partition-planner.md)) and the sizing
rules ([plan-once.md](plan-once.md)).

### One job on 1 to 8 machines

Workers with TLS and default checkpoints at bf41337; medians and ranges of three alternating runs, with equal `points`.

| Family | Terms | Seconds on 1 | 2 | 4 | 8 | Speed-ups |
|---|---|---|---|---|---|---|
| `quench` | 7.6e8 | 43 (39-44) | 36 (35-53) | 31 (31-44) | 43 (26-62) | 1.2, 1.4, 1.0 |
| `periodic` | 7.2e8 | 49 (43-53) | 37 (36-45) | 31 (28-35) | 36 (29-37) | 1.3, 1.6, 1.4 |
| `disordered` | 6.8e8 | 52 (41-53) | 37 (36-63) | 29 (26-47) | 19 (17-44) | 1.4, 1.8, 2.7 |
| `floquet` | 4.5e8 | 14.5 (13-15) | 15.5 (14-16) | 12.4 (12-17) | 9.7 (9-16) | 0.9, 1.2, 1.5 |

`hubbard` at cutoff 3.5e-6 took 12.6, 24.4 and 12.9 s on eight; the halo exchange had taken 11 s. Floquet used 17 bytes for
each term on four machines, and its fullest worker had 1.08-1.31 times the mean.

On eight machines, the median worker of a quench is busy for 9-14 s, about twice its share of one machine's time. Each
step's slowest worker adds up to 12-21 s, and the rest is waiting. The host withheld 27% of the processor time that one
of the eight machines asked for, and 12% of another's. That probably explains the wide ranges.

### Large jobs

| `hubbard`, cutoff 9.2e-7 | Machines | Terms | Seconds | Busy: median, slowest | Moves, s | Crossing | Target |
|---|---|---|---|---|---|---|---|
| With orbits | 64 x 4 cores | 6.1e9 | 76 | 19, 38 | 1.6 | 32% | 45, missed |
| `"symmetry": false` | 64 x 4 | 6.2e9 | 285 | 131, 192 | 24 | 23% | 200, missed |
| The same, 38 steps | 64 x 4 | 6.1e8 | 33 | | | | |
| The same, one machine destroyed (b573795) | 500 x 1 | 6.1e8 | 155 | | | 45% | equal `points`, met |

The first has the digest of a run on 16 x 2 cores, and the second begins with the 38 values of the third.
The first moved 0.8% of its peak terms, and the second 23%.

On 500 machines, waiting binds: the workers used 17% of their cores, and other processes, such as the tunnel, 18%.
A step took at least 1.2 s however small, and 8-10 s at the end. Connecting took 8 s and the first plan 11 s. The failure
cost 40 s, and one late step took 28 s. The log of rank 0 was lost, so that step's cause is unknown; 21% of the terms were
moved in all.

The run of 1e11 terms was repeated at bf41337 only to layer 250 of 400, with 3.1e10 terms after 184 s, and then stopped to
leave machine time for the 500 machines. Its last save became durable 145 s after the previous one had begun, against the
target of 60 s.
