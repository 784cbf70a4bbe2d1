# Overlapping waves, and what binds on 64 machines

## The problem

The full-size job took 758 s on 64 x 8 cores, of which the median worker computed for 87 s (scaling.md). Each wave
sent a message to all 63 peers, waited, computed and sent again, and each wave had its own reduction.

All figures below are single runs on the same 64 virtual machines of 4 cores, one after the other. Two runs of one build
differed by up to 20%, so only the larger differences count. "1e9" is the time from layer 150 to layer 210 of `hubbard`
at cutoff 2.3e-6, and "6e9" that from layer 150 to layer 185 at cutoff 9.2e-7. Settings other than those of a3e74dc
were constants changed for the run.

| Build | 1e9, seconds | 6e9, seconds | Bytes per crossing branch |
|---|---|---|---|
| ceb99fb | 22.9 | 34.6 | 25.6 |
| Neighbors only, smaller records, stripes; one wave at a time | 20.5 | | 20.9 |
| The same with three waves at once, 252 MiB of lanes | 24.6, 19.9 | 21.0 | 20.9 |
| The same with one stripe instead of four | 21.0 | | |
| The same with four stripes and 96 MiB of lanes | 18.0 | | |
| + indexes rebuilt together | 17.0 | | |
| + six waves at once | 17.2 | 25.5, with 29% crossing instead of 25% | |
| Three waves, CUBIC instead of BBR | 23.7 with an eviction; 17.8 with 48 MiB | | |

The whole 1e9 job took 169 s before and 152 s after the third row. So the first guess, that messages and bytes bind at
that size, was wrong. At the full size it was right.

## What each change is for

- **Neighbors only.** Under a planned map a worker has traffic with 4 to 12 peers in a round on average, and at most 33.
  The all-to-all had carried the number of sub-rounds. That now comes from the one reduction at the start of a round,
  since lanes are formed by their number of crossing gates.
- **Smaller records.** An Elias-Fano code saves about 3 bytes of a 12-mode key, and a 3-bit exponent one byte of each
  coefficient: 28.4 to 22.8 bytes over the whole 1e9 job. Encoding and decoding take about 5% of the processor time of 8
  workers. Caching links between equal steps would need memory for each link, and was not built.
- **Three waves.** They gain only where a round has several waves, which is why the 1e9 job needed smaller ones.
- **Stripes.** One TCP connection between two of these machines carried 35 to 46 MB/s, and four carried 47 to 89. No gain
  is visible in a job here. They stay because they also move encryption, 0.4 GB/s on one thread, off the thread that
  drives the rounds, which a 25 Gbit/s network needs.
- **Indexes rebuilt together.** A trace showed pauses of 60 ms on single workers. Each worker had grown its index when it
  filled, and all 64 then waited for each of these rebuilds in turn.

## The critical path

Each message of two steps of the 1e9 job was logged with its send and receive times, and the chain of waits was followed
backwards through 290 messages and 3.3 s:

| Part | Seconds |
|---|---|
| Computing and sending, on whichever worker was last | 1.80 |
| 242 messages under 32 KiB in transit | 0.80 |
| 48 larger messages in transit, 5.6 MB | 0.67 |

The median worker was busy for a quarter of a round and the busiest for about 55%. The work of one round is far less
even than the terms: the worker with the most bytes had 1.4 to 2.4 times the mean, and it is another one in each round.
The machines also differ in speed by a factor of two.

One message in a hundred took 25 to 30 ms instead of 1 to 3. BBR's pacing was the suspect, but CUBIC gave the same
distribution, so that change was dropped. The delays are probably in the machines' network tunnel.

Untried: planning for even work in each round, which conflicts with even memory.

## Processor time

A profile of 8 workers in one process showed three avoidable costs, removed in 878c52d (126,000 to 115,000 samples, on a
loaded machine): finding the neighbors of each gate (2.3%), the key code compiled without BMI2, and cache misses on the
lists of lanes that had waited.

## The outcome

The full-size job took 470, 424 and 448 s on 64 x 4 cores, against 758 s on 64 x 8 cores before, in 253 GB instead of
291. Besides the changes above, those runs have the cheaper saves and moves (checkpoint-files.md, rebalancing.md), the
factor codes (kernel-tuning.md), lanes of a 24th of the operator and indexes with a fifth of spare room.

Weak scaling did not improve: 30% at 1.6e7 terms per machine against 33%, because 4 machines gained as much as 64 (48 to
31 s, and 147 to 103 s). It is 38% at the full size. The attempts at it are larger waves, the grid and fewer evictions
(scaling.md), and the rows of the table above.

In the run with a destroyed machine, a second one vanished 115 s later, and its logs and memory samples with it. Whether
its host took it back or it ran out of memory is unknown; the other workers then held about 3 GB each, of 16.

The last save before the loss was 190 s old, so the failure cost far more than with the earlier saves every minute (105 s
to reach the same layer again). A save of that size costs about 10 s on this network, and another would have passed the
8% that saves may take. Untried: choosing the interval from the machines' failure rate.

The cost model first counted 2 log2(workers) neighbors and was 38% low to 69% high. With half of the group, which the
worker with the most neighbors has, its factors came out near 1 and its errors halved. That choice was made on the same
data that checks it.
