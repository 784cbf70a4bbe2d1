# Less processor time and fewer bytes for a spread term budget

**Problem.** On [16 machines](largest-runs.md), the phases of `src/engine/matrix` took over half of the time of a term budget. On 16 workers
in threads they took about twice the processor time of one worker, and the entropy code 11% of that.

**Method.** `budget_benchmark` without a correction, on the 12x12 quench with 4.2e6 terms, on 4 of 32 virtual Zen 5 cores at a load of 20
to 100. The times of one binary varied 1.4-fold between runs, so the versions of a pair ran at once on the same cores. Each figure is
one such pair. Bytes are exact for a map, but another sample gives another map, whose bytes differ by up to 7%. All digests were equal.
Only the last section is of separate machines.

## The plan

A step has 18 exchanges of products. At 5 ms each, that is 7 of 177 s. I assumed that early evaluation fills those waits, and those for a slow
member. Evaluations then move to whoever is early. So I went for processor time, bytes, and the waits that nothing can fill. Those
were in `indexing`, `selection`, `ranking`, `map` and `moves`. Early evaluation now starts when the terms are selected, which covers the last
wait of `ranking`, and the other two phases. Workers in threads cannot show that gain.

## All changes

Processor seconds and MB of 16 workers in 40 steps, and nanoseconds for each term and step.

| Phase | Seconds before | After | MB before | After |
|---|---|---|---|---|
| Linking | 37.8 | 27.7 | 284 | 272 |
| Products | 33.8 | 27.6 | 748 | 683 |
| Selection | 26.5 | 22.6 | 312 | 306 |
| Matrix | 8.8 | 7.6 | 181 | 42 |
| Moves | 2.4 | 1.9 | 85 | 70 |
| All | 699 ns | 569 ns | 1,635 | 1,397 |

| Job | Workers | ns before | After | Bytes of memory for each term before | After |
|---|---|---|---|---|---|
| The 12x12 quench | 16 | 699 | 569 | 153 | 145 |
| The same, 32 steps | 2 | 469 | 380 | 127 | 127 |
| Hubbard 8x8, periodic, 1e6 terms | 16; 1 | 781; 328 | 701; 288 | 158; 119 | 161; 119 |
| Hubbard 8x8, disordered, 1e6 terms | 16; 1 | 797; 340 | 744; 305 | 153; 114 | 157; 114 |
| Heisenberg 7x7, 1e6 terms | 16; 1 | 916; 380 | 812; 329 | 167; 127 | 172; 127 |

The 3 to 5 further bytes are about 250 KB on each worker. The branches that await their encoding are now charged to the memory budget.

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| The entropy code has 16 interleaved lanes, and a long array's code follows a sample | ns to encode and decode an integer of 4 bits; of 11 bits | 8.0; 8.6 | 2.0; 3.6 |
| The same with AVX2 | the same | 7.3; 8.3 | 4.6; 7.7 |
| Its cost | MB of products | 875 | 881 |
| The check of a new matrix sends one byte for each ghost | MB | 214 | 54 |
| Prefetches go to the L2 cache; 2 workers | seconds of linking; products; selection | 20.9; 18.3; 15.5 | 16.0; 17.1; 14.6 |
| Branches are logged and encoded in batches, links are not sorted, signs take loops of few lengths; with the new code | seconds of linking; selection | 28.1; 22.1 | 22.4; 19.4 |
| Gates are listed with AVX-512, and a lookup compares four slots at once; 4 workers | seconds of linking; matrix | 22.3; 5.9 | 20.9; 5.4 |
| Linking prefetches four times as far; 2 workers, two pairs | its seconds | 14.5, 14.2 | 13.5, 13.8 |
| A selection's round ends when most threads are full; 4 threads beside a busy process, alternating runs | seconds of the stepping thread | 2.7, 3.3, 3.0 | 2.6, 2.5, 2.7 |

The check of the matrix still finds each lost, repeated or wrongly weighted entry. A single wrong column of a ghost now passes it once in 256
times, and then fails the check of a product in which it matters.

## The map

`term_map_benchmark` with 16 workers, 2e6 terms and 80 steps; means over the windows after the first, in percent. "Busiest" is what the
worker that sends the most terms sends, over the mean number of terms, where a new term counts a fifth.

| Map | Crossing | Imbalance of the next selection | Moved | Busiest | Planning ms |
|---|---|---|---|---|---|
| Before: 4,096 classes at most | 31.7 | 26 | 9.7 | 26 | 27 |
| 65,536 classes, two runs | 29.5, 28.6 | 20, 21 | 9.4, 7.8 | 19, 19 | 125, 161 |
| Also refined between all pairs of workers | 28.3 | 17 | 5.2 | 13 | 233 |

A worker gets one class for each 128 of its terms, so only large budgets have that many. Labels are usually searched once, in the first
window, when even the largest budget has 2e6 terms. So the limit now follows the budget.

**Why 11 GB moved.** Each window moved a tenth of the terms, with an estimated 85 bytes each. A third of those moves only made up for the moves of an
earlier bisection. A selection cannot place its terms itself, since the map depends on what it selects.

On the other three models, with 6e5 terms, the crossing share changed by -1.5 to +0.2 points on 16 workers, and by -1.8 to +1.7 on 64.
Those runs counted a move 2 instead of 3.5 times, which moved more terms on 64 workers and was not kept.

**Wrong guess:** that more classes never hurt. On 2 and 4 workers, the products of the periodic model sent 28% and 14% more, while those of
the 12x12 quench on 2 workers sent 16% less. The search counts all branches, also those without an entry. So groups of under 8 workers keep the earlier limits.
The pair of runs on 2 workers above still had the higher ones.

## Tried without gain

| Option | Result |
|---|---|
| One signed sum for up to three leaves of a source on a peer, instead of an operand for each | 6% of the products' bytes and no processor time, for 100 lines. Repeated generators could overflow a sum. I had estimated 20%, but a source has few leaves on one peer |
| Sorting terms of equal sites by length, for predictable loops | 1% |
| Annealing in the refinement; 80 instead of 20 sweeps; more seeds, samples or label changes | within the 1 point by which runs differ |
| Refining the present owners without a bisection | the same map quality, and a sixth less planning time |
| Longer prefetch distances in products and in the selection's merging | within 4% either way |
| Four times the tasks for the transposition | not faster beside a busy process |

Not built: rounded operands of the fourth order are 5 to 8% nonzero, and those of the fifth 0.02%. Pushing them needs atomic additions and an index of
the ghosts' entries by column. Only the fifth order would gain, and it has a ninth of the entries. Links of staying terms would save
at most a third of the lookups, since new terms and promoted leaves must still list their branches.

## What stands in the way

- **Sixteen workers still need about 1.5 times the processor time of two.** A source's key goes to 4.3 peers, for under 4 branches each. Each peer decodes it, hashes its
  images and computes its signs again. The profile of that is flat.
- **The operands are near their entropy:** about 14 bits in the first order and 11 in the second, which are 88% of the products' bytes.
- **The selection's waits stay empty,** since no term has its final index yet. Its busiest worker has 1.24 times the mean time.

## On 16 machines

One run with 1.6e8 terms, on other machines than the earlier 229 s, had most of these changes and those of the evaluation. It took 116 s, against 43.5 s
for 1e7 terms on one machine. **The efficiency is 37%, and misses the target of 45%.**

| Phase | Wall, s | Processor seconds over 8 cores | GB | GB before |
|---|---|---|---|---|
| Products | 29.9 | 16.4 | 39.3 | 43.3 |
| Selection | 16.2 | 7.4 | 5.7 | 6.1 |
| Linking | 13.1 | 11.1 | 16.1 | 17.0 |
| Matrix | 3.9 | 2.8 | 2.1 | 9.1 |
| Moves | 1.1 | 0.9 | 3.4 | 11.1 |

**Wrong guess:** that evaluations fill the waits of the products. Transit and waiting are still 30% of that phase, presumably once a window's new terms are
evaluated. So the next steps are to send a product's operands while its later blocks are still multiplied, and to let a selection's rounds
run further ahead. Neither is built, and only separate machines can measure them.
