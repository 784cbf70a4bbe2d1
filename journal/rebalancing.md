# Moving the terms of a large operator

## Problem

Every imbalance above 1.15 caused a new plan. In the full-size run three late plans took about 18, 22 and 42 s, and the steps
after them were no faster than the steps before. They moved only 6-9% of the terms, but a plan can replace everything
that one worker holds, and that goes through one link: 1.8 GB at 50 MB/s. A move also scanned 256 blocks for each
exchange, so it took 760 exchanges among 64 machines however few terms moved.

The gain of a plan is the mean busy time, times the imbalance that it removes, times the remaining steps. For those three
it was 5.4 s, 3.3 s and 0.3 s.

## What was tried

1. **Gain against cost: kept.** The cost is the last plan's time for each term, which stayed between 4 and 10 ns from
   3e8 to 6e9 terms. Times are reduced over the workers after a move, so that all choose alike without another message.
   Below 500,000 terms for each worker the old rule stays: the cost is mostly fixed there, and counts stay reproducible.
2. **Exchanges by bytes: kept.** A sample of 256 blocks estimates what each worker sends and receives. An exchange takes
   every n-th block, since the blocks that an earlier move filled have one origin. On 8 machines at 6.8e8 terms, plans
   that moved 5.2e7 and 5.6e7 terms lengthened their step by about 10 s and 9 s; afterwards one that moved 2.8e7 took
   3.8 s. That is about the same for each term: with 8 machines the link binds, not the number of exchanges.
3. **Trims whenever they pay: dropped.** A trim keeps the labels and hands single partitions to the emptiest workers, so
   it moves a fraction of what a plan does and uses several links. The guess was that it would cost little traffic. Wrong:
   after one of 16 workers had left by a trim, a step had 170 exchanges instead of 120, and the job took 101 s against
   84 s with the slow worker left in. Trims now serve only the limit of 1.25 and changes of members or shares, and what
   they have moved counts as a gain of the next plan. The factor of 8 for that comes from this one run.
4. **Compaction and `malloc_trim` after a move: kept, with no gain shown.** The store used to compact only above 25% free
   slots, and a late operator never grows into them. Resident bytes for each term at layer 380, 8.4e7 terms, after one
   of 4 local workers was drained or killed (so a fresh load) at layer 320; one run each:

   | Build | After the move | After a fresh load |
   |---|---|---|
   | ceb99fb | 42.0 | 41.9 |
   | a2d299c, which also has a factor code for each term and other exchange buffers | 44.4 | 43.1 |

   The survivors of a drain mostly receive, so this case has few free slots in either build. The remaining 3% is 36 MB
   for each worker, and was not traced.

## With one model of the remaining time

The planner now compares keeping the map, new owners for the same labels and new labels by one cost (partition-planner.md), so
trims and the gain formulas above are gone. The policy only decides when to ask it: near the peak before a worker exceeds its limit,
and once waiting for the slowest worker has cost as much as a plan, then twice as much.

The first version followed the speeds eagerly, and that was wrong. A periodic quench of 3.1e9 terms on 16 machines moved five times:

- The moves took 20 s of 122 s, and the steps after each were about twice as long as others.
- Speeds did not last. One machine measured 0.50, 0.57, 0.90 and 0.65 of the mean in four successive plans.
- Finer cells for a better balance raised a step's phases from 92 to 117.

Charging moves four times and phases twice as much, a required gain of 12%, medians over 11 steps and a limit of 1.12 for a fast
worker were changed together: two moves of 5.5 s, and 88 s. Keeping the caches through a move was not built, since runs on up to 16 machines
now had at most one move after their spread. On 64 it would still pay.
