# Why the engine scales badly, and a design that scales

The report of a standalone prototype, measured against 0.6.0. Its programs are not part of the repository.
[term-budget.md](term-budget.md) says what the product took from it.

**The largest loss is CPU time, not the network.** A crossing pair costs as much as eight more local pairs, because the
gate order suspends every source at each crossing gate.

**Recommendation:** apply each layer as one integer matrix-vector product, send sources instead of pairs, and use one
uniform map that needs no moves. On 8 workers, a prototype has a weak-scaling efficiency of 63% instead of 31% (measured).
On 64 slow machines it has 54% if they are equal, and 39-45% if speeds differ twofold (modelled, without saves).
**So 50% is not yet reached on unequal machines**, and [the norm identity changes](#conflicts-with-the-contract).

Measurements are of `hubbard` at commit 9645367, on eight cores of a shared, noisy Zen 5 machine. A worker is an eighth of
a slow machine: one thread, 7-8e6 stored terms, and a simulated link of 19 MB/s and 3 ms. The baseline is eight
independent runs at once. Times are medians of three to seven runs. From 16 workers on, all have 6e7 stored terms together.

## Attribution

| Today, measured | 1 | 2 | 4 | 8 | 16 | 64 | 256 |
|---|---|---|---|---|---|---|---|
| Seconds | 8.9 | 15.1 | 22.8 | 29.0 (28.6-34.0) | | | |
| CPU ns for each pair | 61 | 87 | 114 | 140 | | | |
| Crossing pairs | | 4% | 10% | 16% | 24% | 32% | 46% |
| Extra ns for each crossing pair | | 630 | 560 | 490 | | | |
| Bytes for each pair | | 0.18 | 0.40 | 0.69 | 1.2 | 2.1 | 7.5 |
| Sequential stages, from runs with 100 ms latency | | 1,100 | 2,000 | 2,400 | | | |
| Slowest worker over the mean, by step | | 1.12 | 1.27 | 1.23 | 1.32 | 1.41 | 1.83 |
| The same by round group | | 1.14 | 1.29 | 1.30 | 1.41 | 1.50 | 1.91 |
| Most peers | | 1 | 3 | 7 | 15 | 61 | 119 |
| Moved over peak terms | | 1% | 3% | 3% | 8% | 11% | 6% |
| Seconds waiting for the planner | | 0.2 | 0.4 | 0.3 | 0.6 | 1.8 | 7.5 |

- Equal work takes 83 core-seconds on one worker and 165 on eight. Announcements add 24, selecting and activating
  sources in each stage 21, crossing values 20, and allocation, copies and the kernel 10.
- Unlimited links save only 15% on 8 workers. About 3 of the 29 s are the first spread, which this scale exaggerates.
- The imbalances include host noise, which alone gives about 1.2.
- A move of 7-15% of the terms costs 1.0-2.6 steps of CPU time and 4.8 steps of bytes.
- A save takes 12.2 bytes and 96 ns for each stored term.

`cost_model.py` adds these costs to published network figures. The slow-machine factor is assumed.

| Modelled seconds | Ideal | Extra CPU | Imbalance | Slow machines | Stages | Bytes | Moves | Saves, failure | Sum | Published |
|---|---|---|---|---|---|---|---|---|---|---|
| 4.4e8 terms, 4 x 8 cores | 3 | 2 | 2 | 1 | 6 | 1 | 0 | 0 | 15 | 11 |
| 4.4e8, 8 x 8 | 2 | 2 | 1 | 1 | 8 | 1 | 0 | 0 | 15 | 13-24 |
| `quench` 7.6e8, 2 x 8 | 21 | 7 | 4 | 3 | 2 | 2 | 1 | 0 | 41 | 35-53 |
| `quench` 7.6e8, 8 x 8 | 5 | 7 | 4 | 3 | 8 | 3 | 0 | 0 | 32 | 26-62 |
| 6.1e9, 64 x 4 | 5 | 14 | 10 | 9 | **40** | 7 | 0 | 4 | 88 | 76 |
| 5.9e9, 64 x 8 | 3 | 7 | 5 | 5 | **40** | 6 | 7 | 4 | 75 | 92 |
| 1.04e11, 64 x 8 | 56 | **141** | 99 | 98 | 40 | 111 | 133 | 128 | 804 | 894 |

## The design

### Matrix rule

For each layer, with tangent t:

1. One pass adds the previous layer's addends, applies this layer's cosines, and stores each term's integer **operand**,
   in units of cutoff / (48.5 t). A **source** has an operand of at least 49.
2. Each source adds its signed operand, times the ratio of the orbit sizes, to each partner's integer addend. It subtracts
   the signed operands of the partners that are not sources. Integer sums make the order irrelevant.
3. A **hub** has t² |c| > cutoff / `deep_factor`. It also applies each path of several gates above that bound, uncached.
   That is 0.3% of the pairs, and makes cutoff 0 exact.
4. An absent string is created only above the cutoff.

**Do not merge layers that a mirror exchanges.** Give each component an order instead: the sign of the sum, over its
modes, of hash(plaquette, spin) - hash(mirrored plaquette, spin). Merge only where that is 0. The cost is equal.

### Ghost sources

A pair is computed where its **partner** lives. A source's owner sends its key once to each peer that owns a partner. That
peer keeps the **ghost**'s entries: four bytes each, with slot, sign, orbit weight and an end flag. One branch-free loop
serves local and remote sources.

A layer has two phases, both Rice-coded in list order:

- **Request:** each ghost's change of operand since the previous step, then the new sources and the hubs with their keys.
- **Reply:** the change of each ghost's sum.

Both ends delete a ghost when its operand falls below 49. Send all requests, compute the local entries, then serve peers
in order of arrival. Sum the totals off the critical path.

### Map

A ghost costs the same for one crossing pair as for ten. So make each label bit **dense**: the parity over several
lattice cuts, which is nearly uniform at every step. Each rank then owns one cell from the first step to the last.

Labels need not be constant on orbits; only owners do. Take three row bits, the three column bits that the mirror swaps
with them, and one symmetric bit. Their orbits form 64 equal cells. `plan_map` anneals the cuts in about 10 s, on a pilot of
8e6 terms. For unequal machines, add three bits and assign ranges by speed.

### Checkpoints

Round values to cutoff / 256 in each sweep, and keep slots stable. Then log each key once, and save only values, in slot
order. Otherwise one save sends more bytes than the whole run's exchange.

## Results

| Prototype, measured | 1 | 2 | 4 | 8 | 16 | 64 | 256 |
|---|---|---|---|---|---|---|---|
| Seconds | 7.6 | 9.7 | 11.8 | 12.1 (11.3-14.9); 12.4 over TCP with `tc tbf` | | | |
| CPU ns for each pair | 55 | 60 | 64 | 67 | | 81 against 57, both on 12 cores at 2.3e8 terms | |
| Bytes for each pair | | 0.08 | 0.19 | 0.20 | 0.29 | 0.47 | 0.70 |
| Bytes for each stored term and step | | 0.05 | 0.11 | 0.11 | 0.17 | 0.28 | 0.41 |
| Phases | | 320 | 640 | 640 | 640 | 640 | 640 |
| Most peers | | 1 | 1 | 3 | 7 | 15 | 31 |
| Imbalance of counted work, by layer | | 1.01 | 1.02 | 1.05 | 1.06 | 1.11 | 1.35 |

The digest is equal for 1 to 256 ranks, all maps, TCP, AVX2 and AVX-512. The main job keeps 11% more terms than today.

| RMS error over today's; geometric mean of six cutoffs | `deep_factor` 2 | 8 | Merged layers, 2 | Terms, 2 |
|---|---|---|---|---|
| Hubbard 4x4; 20, 40, 80 steps | 0.81, 0.86, 1.06 | 0.98, 0.96, 1.11 | 0.99, 0.95, 1.07 | 0.96-1.08 |
| 12x12; 20, 30 steps (estimated reference) | 0.98, 0.86 | 1.05, 1.07 | **1.42**, 0.97 | 0.96-1.00 |
| 3x4; time step 0.025, 0.06 | 0.91, 1.01 | 1.00, 0.96 | 0.95, **1.18** | 0.95-0.98 |
| Ising 4x6, sine 0.12 | **1.73** | 1.09 | | 0.97 |
| XXZ 4x5 | 1.12 | 1.05 | | 0.97 |

Only 8 passes everywhere, at up to 1.6 times the entries. Ratios below 1 are partly cancellation. All timings use 2.
The last three rows come from `rule_accuracy`, which has no rounding or orbits.

| Change alone; 64 ranks unless stated | Without | With |
|---|---|---|
| Matrix rule: sequential phases | 4,664, published | 640 |
| Ghosts instead of crossing pairs: records | 2.5e9 | 7.1e8 |
| Dense bits instead of one cut each: imbalance | 2.81 | 1.11 |
| Planned instead of random cuts: imbalance; bytes for each pair | 1.81; 0.82 | 1.11; 0.47 |
| Row and column bits instead of symmetric ones: bytes; largest class | 0.66; 0.80% | 0.47; 0.12% |
| Index sized in advance, so that ranks do not rebuild it in different layers: seconds on 8; on 1 | 14.8; 8.8 | 12.1; 7.6 |
| Values-only save, one rank: bytes for each term; no change of accuracy | 12.2 | 1.75, and 6.9 once for the key |
| Shares by speed: seconds for 1e11 terms, modelled | 139 | 121 |

## Roofline

All modelled, in seconds, without saves, at today's 89-110 ns for a local pair. `replay_ghosts.py` replays traces with
random jitter, and reproduces the 8-worker runs within 7%. "Unequal" adds twofold speeds that drift by 10%.

| Machines x cores, terms, network | Ideal | Today | New: link | New: total | Unequal; with shares |
|---|---|---|---|---|---|
| 8 x 8, 1.3e10, slow | 55 | 206 | 7 | 79 | 98 |
| 64 x 8, 6e9, slow | 2.6 | 60 | 0.9 | 6.5 | 8 |
| 64 x 8, 2.8e10, slow | 12 | 131 | 4 | 23 | 31; 28 |
| 64 x 8, 1e11, slow | 55 | 438 | 15 | 101 | 139; 121 |
| 8 x 32, 1.3e11, 25 GbE; InfiniBand | 133 | 421; 410 | 3; 1 | 174; 174 | |
| 64 x 32, 1e12, 25 GbE; InfiniBand | 132 | 751; 711 | 7; 2 | 214; 214 | |

A kernel three times as fast gives 45% instead of 54% on the slow network, and keeps 62% on 25 GbE. At the prototype's 90
bytes for each stored term, 1e12 terms need 180 GB on each node.

## Conflicts with the contract

- **The rule does not conserve the norm exactly.** Its residual is about 10 times the cutoff: 3e-4 at a step where today's
  rule has truncated 1e-5. Applying deep paths in both directions barely helps. Tally truncated branches directly,
  report the residual separately, and recalibrate the error bars.
- **The exact check changes.** The sum of orbit size x operand x addend is 0 in integers, and caught a reply that was wrong
  by 1. It misses new terms and deep paths, which need a checksum.
- Sources cross the wire, not branches. Rounding applies from the first step, so small cutoffs need wider integers.

## Cheap wins in today's code

No constant gave a substantial gain. These are runs on 8 workers, where repeats differ by up to 10%.

| Change | Measured |
|---|---|
| The send delay of eight threads for workers of one thread | 31.5 to 27.8 s; one pair, and messages had no fixed cost |
| 2 batches instead of 32, on a fast network | 6% less CPU time in three pairs; equal wall time |
| 8 batches and shards four times as large | 5% less CPU time; equal wall time |
| `kCrossingBranchWork` 7 instead of 2 | 14% crossing instead of 16%; equal time |
| Smaller shards; depth-first batches; more planner attempts and samples | nothing |
| `kPhaseWork` 5,000 with that crossing cost | 1.25 times the time |

`partition_benchmark` compiles without orbits, so it does not measure the main job's path. `engine_trace` does.

## What failed

- One matrix for the whole hopping block: up to 2.1 times the error. Splitting by spin instead of direction: up to 1.22.
- Two maps with transposes (modelled): at least 3.4 bytes for each term and step instead of 0.28, and no mirror symmetry.

## Not tested

- TLS, failures and real saves.
- Threads that share a table. Atomic addends cost about 8% without contention.
- Moves. A moved cell should invalidate only the ghosts that point into it.
- Unequal angles within a layer, periodic lattices, gradients and streamed rounds. The planner knows only the open lattice.
- Freeing slots; 4% are zero at the end. The prototype identifies terms by a 64-bit hash, and does not validate messages.

## Targets

| Hard but reachable | Needs |
|---|---|
| 8 local workers within 1.2 times the CPU time of `run`; 64 within 1.3 | the prototype has 1.22 and 1.4 |
| 0.4 bytes for each pair on 64 workers | sorted keys, which are half of the bytes |
| 6e9 terms on 64 slow machines in 12 s | the design |
| 1e11 terms there in 130 s with saves, and 50% without | shares by speed, and the first row |
| 1e12 terms on 64 x 32 cores in 260 s with saves | 25 GbE and 180 GB on each node |

## On 64 separate machines

Measured afterwards: `hubbard` at cutoff 1.8e-6 on 64 machines of one core and 152 Mbit/s, whose speeds differed fourfold.

| Program | Seconds | A 64th of the work on the median machine | Sent by each machine |
|---|---|---|---|
| 0.6.0, with TLS and default saves; one run | 165 | 4.3 | 111 MB, and saves |
| Prototype, with neither; three runs | 16.2, 17.0, 20.4 | 3.6 | 29 MB |

**The replay predicted 8.5 s, so the modelled figures above are optimistic.** The median machine computed for 4.7 s and the
slowest for 8 s. The rest is waiting in 640 phases. The digest was `8e37c2e6` in all runs.
