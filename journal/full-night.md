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

## Single large jobs

- `hubbard` with 5.9e9 terms on 64 x 8 cores took 92 s (0b60398, with the doubled frames): 4,664 phases of about 20 ms, a
  fullest worker at 2.3x the mean, and under 2 of 8 cores busy in the workers.
- With 1.04e11 terms it took 894 s (5346d66). A machine was destroyed after 254 s; computing resumed 24 s after its loss
  was reported, from two steps earlier. 1.6e10 terms were moved in all, more than the 1.3e10 stored at the peak, and one
  step before the failure took 55 s instead of 11. Moves that keep the caches are the likeliest gain.

## What the sanitizers found late

They first ran after the engines were merged, and found a use after free when a run fails in a scaling pass, and two
unused out-of-bounds reads in the correction for odd Majorana strings. Release builds had passed every test and the audit.
