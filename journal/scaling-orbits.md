# Round groups and orbits on 64 machines

Hardware, method and later figures: past-measurements.md. scaling.md and wave-pipeline.md cover the engine of 0.2.0, whose
measurements stay in benchmarks/cluster/data/runs.jsonl. Those come from other virtual machines of the same kind (14 ms
for an empty all-to-all exchange, against 8.5 ms here; 1.1 against 1.2 Gbit/s), so the versions were not timed
alternately. The clusters of 3, 4 and 64 machines ran at the same time.

The job is `hubbard` at cutoff 9.2e-7. It peaks at 6.43e9 terms, against 6.20e9 with 0.2.0.

## Against the targets

| Case | Target | 0.2.0 | Measured | |
|---|---|---|---|---|
| 64 x 4 cores | 45 s | 424-470 s | 137 s, 136 s | missed by 3.0x; 3.3x faster than 448 s |
| The same with `"symmetry": false` | 150 s | 424-470 s | layer 340 of 400 after 443 s; stopped | missed, and slower than 0.2.0 |
| Weak scaling without symmetry, 4 to 64 machines | 70% | 38% | not measured | |
| 1e11 terms on 64 x 8 cores, one machine destroyed | finishes | | not run | |
| Work that a failure repeats | 60 s | | 52 s in the one failure, but up to 865 s were unsaved | missed; see "Saves" |
| One of 64 machines destroyed | the same bits | yes; 725 s with two lost | yes; 193 s | met |
| Fewest machines | report it | 250 GB of memory | 3 machines, 39 GB, 1,196 s (91c1473); 4 machines, 897 s | |

1e11 terms are 16 times this job's work, on twice the cores and the same network. That did not fit the time for which
the machines were available.

## Why 45 s is missed

| Part of the 137 s | Evidence |
|---|---|
| Computing | The median worker is busy for 35 s |
| The slowest worker | 69 s, summed over the steps. That alone exceeds the target. Two machines were the slowest in most steps, and the fullest worker held up to 1.2 times the mean between moves |
| Bytes | 253 GB, or 27 s at the all-to-all rate. 71% of the branches cross, against 16% with 0.2.0, so 7 times fewer branches send only 1.8 times fewer bytes |
| Phases | 1,997, each among all 64 workers: 17 s if they were empty |
| Moves | 22 moves take 12 s. Each discards the cache, so its step also computes two to three times as long |
| Small operators | The first 20 s reach only 5% of the peak's terms; their steps take 0.3 to 1.9 s, mostly without computing |

These parts overlap. The machines use 1.5 of their 4 cores, and the workers' processes less than one.

## Why the run without symmetry is slower than 0.2.0

| | Up to layer 340, without symmetry | All 400 layers, 0.2.0 |
|---|---|---|
| Seconds | 443 | 424-470 |
| Computing, median and slowest worker | 135 s, 210 s | 148-165 s, 248-272 s |
| Branches that cross | 47% | 14-16% |
| Bytes on the wire | 841 GB, or 90 s at the all-to-all rate | 418-474 GB |
| Resident memory | 319 GB | 249-253 GB |

Round groups send every member that a shard's owner does not store, so they move about twice the bytes, and without
orbits they save little computing. From layer 295 on, a step had 482 phases instead of 62 and took the same 14 s, so the
phases do not bind here. Untried: rounds of single gates for jobs without symmetry on many workers, which would make the
bits depend on that choice.

## What the measurements changed

**Batches.** Commit 91c1473 took 189 s and 180 s, with equal `points`. Its late steps had about 200 phases, of which each
carried a few KB to a peer, although a worker used a tenth of its memory. Commit 8a68eaf sends at most four batches for
each group while memory is plentiful: 1,997 phases instead of 5,795, and 137 s. It also counts the lost cache in the cost
of a move, but the number of moves stayed at 21 to 23, so the gain is the batches'. The two commits differ in the
selection margin of the first steps, and hence in their bits.

**Saves.** The default schedule scaled the cost of the first, small save by the operator's growth. A noisy step
during that save then ruled out all later ones: one run on 64 machines saved only after 21 s of 136 s, and one on 4
machines did not save in the last 865 s of 897 s. Commit 8380b45 limits the extrapolation; it was not measured on these machines. The runs
with one and with five saves took 136 s and 137 s.
