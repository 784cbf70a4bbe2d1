# The order of a budget's terms, and where its processor time goes

**Problem.** On [16 machines](time-breakdown.md), a machine spent 935 processor seconds on a budget, and a single one 400 on as many
entries. Evaluation took twice its time, for an unknown reason.

**Method.** `budget_benchmark` on the 12x12 quench, on 6 of 32 virtual Zen 5 cores at a load of 50 to 230. Two versions ran at once on those
cores. Workers were threads, and a temporary patch gave them one reference. All digests and last corrections were equal.

## Why evaluation took twice its time

**Wrong guess:** that spreading causes it. At 4.2e6 terms and 48 steps, evaluation takes 40 processor seconds on one worker. On 16 it takes
52, of which the evaluator itself has 33; the rest includes the ghosts' snapshots and the scans of early evaluation.

The comparison had 16 times the terms, and a larger budget has longer strings. Two more modes triple a string's work.

| Terms, 80 steps, one worker | 1e6 | 2.5e6 | 1e7 |
|---|---|---|---|
| Nominal us of evaluation for each term | 7.3 | 8.8 | 12.1 |
| Processor us | 9.2 | 10.5 | 13.1 |

Extrapolated to 16 times the terms, that is a factor of 1.5 to 1.8. So entries per second understate the efficiency of a large budget.

Early evaluation added waste that one thread cannot show. A slice of 250 us ended only after each thread's batch of 64 terms, which could take
milliseconds, and each period scanned all terms again.

## Sorting by sites

Terms were in hash order. They are now sorted by their four highest sites, so the partners of a block lie in few ranges. Ghosts follow their
sender's order. These are samples of `perf` at 1e7 terms and 40 steps, on one worker.

| Part | Before | After |
|---|---|---|
| Products | 10,513 | 8,599 |
| The evaluator's lookups | 12,277 | 10,750 |
| Its sums, which did not change | 10,650 | 10,248 |
| Transposing the entries | 839 | 398 |
| All | 63,700 | 59,600 |

The sort doubles the phase `ranking`, and so costs about 2% of a run. That version also overlapped the prefetches of a selection's merging, with no visible gain.

**The limit.** Reading the entries alone takes 1.0 to 1.4 ns each on that machine, and a product of the first two orders takes 2.1 to 2.8.
Operands of 4 bytes without an escape were as fast with prefetches, and 2 bytes without prefetches too.

## The other changes

They touch different functions, so one pair of runs shows several. Samples are of 16 workers at 4.2e6 terms and 48 steps, and include the sort.

| Change | Part | Before | After |
|---|---|---|---|
| Early evaluation ends at its deadline, starts while the matrix is built, and scans again only after postponing a term | Its scans | 646 | under 311 |
| The decoder reads four parts of an array at once | Decoding | 2,532 | 1,834 |
| Aligned hashes, four modes in a pass, and overlapped prefetches | Linking; its replies | 4,466; 2,170 | 4,138; 1,756 |
| Prefetching the next block's entries | Products | 3,946 | 3,171 |
| Stabilizers from 16 bits of each hash, and a filter of two bits; one worker | Linking | 3,079 | 2,925 |
| Prefetching the next term of an evaluation, and a vector maximum; one worker | That pass | 765 | 498 |
| Rebalancing counts a move 3.5 times | MB of moves; of products | 275; 842 | 168; 875 |

On 64 workers at 1.5e6 terms, a move cost of 3.75 times lowers the moved terms from 29% to 17% in a window, and raises the crossing share from 43% to 44%.
At 10 times, and also in the choice between maps, the planner never left the hash.

Not timed alone: routing by labels before locating a branch, and full batches of branches on 64 workers. **The gain of filling more waits needs separate machines.**

| All changes, processor ns for each term and step | Before | After |
|---|---|---|
| One worker, 1e7 terms, 80 steps | 428 | 381 |
| One worker, 4.2e6 terms, 48 steps | 464, 477 | 411, 443 |
| 16 workers, the same | 752, 771, 718 | 673, 699, 648 |

So 16 workers still need 1.6 times the processor time of one, mostly for linking and the code of their messages.

## Tried without gain

| Option | Result |
|---|---|
| Skipping the blocks that the few operands of orders 4 and 5 do not reach | Products gained 5% at 4.2e6 terms, and nothing at 1e7 |
| First-order operands as differences from the previous step | 10% of the products' bytes, for 10 more bytes a term and up to 8% of their processor time |
| Finding the rows of an evaluation's next job before running the present one | No change |
| Hashing the fastest-growing classes over all workers | On 64, the imbalance of a selection fell from 44% to 37%, 31% or 24%, but 1.4, 3.9 or 6.8 points more crossed |
| A higher cost of unequal growth in the map, or hashing empty classes | That imbalance stayed at 50 to 52% on 64 workers |

A replay of the tasks' processor times on 32 threads loses 18% to serial parts and imbalance. The job with default limits takes 457 processor seconds.

## Not tried

- Skipping the products of absent quartets. It would change the order of the sums, and so their bits.
- Saving the terms' reference values. The window after a restore evaluates all terms again.
