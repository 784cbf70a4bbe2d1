# The layer rule for jobs with a cutoff

**Problem.** Orbit rounds suspend every source at each crossing gate, so 16 machines had a weak-scaling efficiency of 17%, and a term
took 63 to 97 bytes. [The prototype](prototype-matrix-layers.md) had no threads, saves, unequal angles or other lattices.
[time-breakdown.md](time-breakdown.md) has the runs on separate machines.

Times here are processor seconds of four threads on a heavily loaded AMD EPYC, in single runs, unless stated. They vary by 15%.

## Design

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Cosines | once in a period, from 16 bits for each term | A pass for each layer, as in the prototype: about 160 GB of traffic for `hubbard` at 3.5e-6 |
| Threads | tasks of whole components; a batch reads before it writes | Atomic addends need a second word and a pass that folds it |
| Finding sources | a scan of the values in each stage | Lists of threshold crossings; the scan is 6% of a run |
| Keys | 10 bits for each mode, in blocks of one length; hits are verified by 117 bits of hash | 100-bit fingerprints beside the keys: 13 more bytes |
| First steps | orbit rounds | Every early term is a hub, whose paths are exponentially many |
| Entries | a cache that any thread may evict, since ghosts keep their keys | A collective decision to drop them |
| Saves | the chunks of term budgets, 17 bytes for each term | A log of keys. A save blocks for 1.3% of the large run |

## Speed on one machine

`quench` at 7e-6 takes 35 to 39 s with orbit rounds. The layer rule has 11% more terms and applies 22% more entries, since a pair of
two sources counts twice.

| Change | `quench` | `periodic` |
|---|---|---|
| First version | 51 | 57 |
| Bit masks for gates and decays, a compact hash table, prefetches in loops of their own, a vectorized product | 45; 41 without a profiler | |
| Divided layers (below) | unchanged | 93 |
| No ghost without a gate, a counting sort, more prefetches | 45 | 63 |
| Keeping sources that pass through 0, a larger index step, prefetched keys in the sweep | 38 without a profiler | |

The changes within a row were not measured separately. In the profile of the last but one version, 8.6e7 new entries take 17 s, 6.3e8
applied ones 5.8 s, 1.4e8 ghosts 5.1 s, and new terms 5 s. I count 1.2e9 random accesses, which take 10 to 25 ns each in these virtual machines.
So the floor is about 15 s, and the target of 1.5 times the speed of orbit rounds (24 s) would need fewer new entries.

**Wrong guess:** that a new entry would take 50 ns. It takes 180: two dependent misses, a sign, and for two in five a new key.

Under AVX2, GCC kept the 64-byte gate masks in memory, and `hubbard` at 2.3e-6 took 18 s on 32 idle cores. With two vectors of 32 bytes it takes 12.6 s,
and orbit rounds 9.0 s.

A term takes 39 to 42 bytes at the peak of a long quench, against 62 to 67 with the cache of orbit rounds. 4 are the value, 2 the decay,
about 17 the key and 8 to 10 the index. The target of 32 would need keys with coded gaps.

## Accuracy

Ratios are RMS errors over those of 0.6.0, as geometric means over five cutoffs, for the first half of the steps and for all. The switch was at
3,000 terms. References are state vectors for the first five rows, and otherwise 0.6.0 at a cutoff 10 to 40 times smaller.

| Problem | Always the layer rule | With both criteria |
|---|---|---|
| Neel 4x4 | 0.93, 1.09 | 0.93, 1.09 |
| Doped 4x4, U = 8, second order | 1.06, 1.06 | 1.02, 1.02 |
| Attractive 4x4 with flux | 0.86, 0.90 | 1.01, 0.99 |
| Z on 3x4; on 4x4 | 0.87, 1.08; 0.87, 1.00 | 0.90, 1.08; 0.88, 1.01 |
| 12x12, 40 steps | 0.91, 0.83 | 0.93, 0.84 |
| `periodic`; `disordered` | 1.09, 0.91; 1.12, 0.85 | 1.09, 0.90; 1.10, 0.89 |
| 12x12, 16 steps, cutoffs to 2.5e-7 | 1.08, 1.03 | 1.00, 1.04 |
| Eight problems with U from 0.3 to 8 and steps of 0.025 to 0.05 | 3.4 in one run at U = 1 | 0.94 to 1.05, 0.96 to 1.10 |

**The means hid a fault of the rule.** Without the paths of two gates, a stage is an Euler step. It amplifies combinations of sources
whose frequency is high, and damps those whose frequency is 0. The doped problem retained 99.6% of its norm where single gates retain
38.5%. Four measures limit that:

1. **Divided layers.** With the interaction's angle of 0.12 in 4 stages the doped problem retains 43.9%, and in 8 stages 39.1%. Paths between
   stages are exact. A `deep_factor` of 8 would instead make most sources hubs, whose paths are not cached.
2. **An entry criterion.** The weight of the sources that are no hubs, over that of the smaller terms, is 9 to 23 in the quenches and 140 to
   12,000 in a saturated free-fermion operator, where the error was 2.8 times as large. Its limit is 1.9 over a period's rotation.
3. **A return to single gates.** The rule's gain is at most 0.55 times the truncated norm in the four workloads, and 1.3 times in the bad cases.
   A limit of 0.4 sent `periodic` back, so it is 0.75.
4. **Bug 902**, from [the audit](audit-layers.md): a uniform potential damped the operator to 75% of the terms. A sustained loss now
   also ends the rule.

The audit also found ratios that rise to 1.66 at fine cutoffs with steps of 0.05.

## Midpoint paths

The tables above, and the one of the next section, precede this change. I first thought that a midpoint product needs the replies before its second half, and so doubles
the phases. But all branches into a partner meet in one batch of its owner. So the reply of a source can include half of what the other sources have added to that partner. This gives
all paths of two gates between sources, with no further message. Branches that start a hub's paths are left out, so that none counts twice. Paths that start or end in a
smaller term are still omitted.

Ratios are RMS errors over those of single gates, for 12 initial states. The problem is Z on 3x4 sites, for 36 steps.

| Rule | 1e-6 | 7e-7 | 5e-7 | 3.5e-7 | Mean | Processor time over single gates |
|---|---|---|---|---|---|---|
| Before: hubs' paths above `cutoff` / 2 | 1.13 | 1.26 | | | 1.19 | 0.99 |
| Above `cutoff` / 4 | 1.18 | 1.19 | | | 1.19 | 1.14 |
| Above `cutoff` / 8 | 1.02 | 1.01 | | | 1.02 | 1.25 |
| Before, with nearly no correction of deferred cosines | 1.15 | 1.23 | | | 1.19 | 0.98 |
| Midpoint paths | 1.05 | 1.13 | 1.14 | 1.05 | 1.09 | 1.04 |
| **Midpoint paths, and hubs' paths above `cutoff`** | 1.04 | 1.07 | 1.06 | 1.05 | **1.05** | 0.93 |
| The same above twice the cutoff | 1.04 | 1.07 | | | 1.06 | 0.96 |

**`cutoff` / 8 only seemed to work:** at 7e-7 it amplified so much that the run returned to single gates after four periods. A hub's path has no reverse, so more of them
are no better.

| Means over four cutoffs | Before | Now | Terms over single gates |
|---|---|---|---|
| Z on 3x4; its Neel state alone | 1.19 | 1.05; 1.07 | 0.98 |
| Z on 4x4, one state | 1.06 | 0.99 | 0.97 |
| 12x12, 50 steps, against 0.6.0 at 4.5e-7 | | 1.05 | 1.03 |
| 3x3, steps of 0.05 | 0.99 | 0.95 | 0.99 |
| The same, switching at 2^16 terms as all below | 1.21 | 1.10 | 1.00 |
| 3x3, U = 1, steps of 0.05 | 1.24 | 1.06 | 1.00 |
| 2x5, U = 6, steps of 0.04 | 1.09 | 0.95 | 1.01 |
| 2x5, U = 2, double occupancy | 0.98 | 0.99 | 0.99 |
| Chain of 10 sites with all potentials 2 | 1.04 | 1.05 | 0.97 |

One state alone is noisier: the Neel state of the fifth row has 1.20, and had 1.12. The chain of bug 902 no longer needs the return to single gates. The rule's gain in `hubbard`
falls from at most 0.35 times the truncated norm to 0.11. The errors of `periodic` and `disordered` were not measured again.

## Why it is not the default

This section describes release 0.7.0. [default-rule.md](default-rule.md) has the present default.

Commit 226aef09 had a value `"auto"` as the default. It switched at 2^23 terms, for cutoffs below 1e-6, steps of about 0.025, and no gate on one qubit.
The audit noted that no exact value had checked those sizes, so I ran them, with up to 6e7 stored terms:

| Problem | Error over that of single gates at 1e-6 | 7e-7 | 5e-7 | 3.5e-7 | Mean |
|---|---|---|---|---|---|
| 3x4, 36 steps | 1.12 | 1.27 | 1.22 | 1.16 | **1.19** |
| 4x4, 32 steps | 1.00 | 1.03 | 1.07 | 1.16 | 1.06 |

The limit is 1.15. The rule also takes 1.4 times as long on one machine, and gains only 1.1 times on eight local workers and 1.3 times on 16
machines. So I removed `"auto"`. The midpoint paths have since brought the errors within the limit, and [a new map](layer-map.md) has halved the remote ghosts. One machine is no
faster than before, so the rule is still no default.

## The first map

[layer-map.md](layer-map.md) has the present one.

16 workers, `hubbard` at 4e-6. Imbalance is the largest modelled work over the mean.

| Labels | Remote ghosts for each entry | Imbalance in steps 43-79 |
|---|---|---|
| Those of term budgets, at 4.5e-7 on 14 machines, with three moves | 0.09 to 0.13 | 1.12 to 1.75 |
| Uniform, with equal weights of all labels | 0.09 to 0.20 | 1.19 to 1.41 |
| Uniform with twice the penalty, and measured weights | 0.14 to 0.25 | 1.15 to 1.20 |

The penalty that was kept lies between the last two. The prototype reaches 1.06 from all lattice cuts; this search has only 65 candidates.
