# Fewer bytes and phases for term budgets

**Problem.** On 16 machines, [term budgets](budget-workers.md) had an efficiency of 14%. A machine sends about 220 MB/s, so one
byte costs 36 ns of its 8 cores, and an empty phase takes 6 ms. Nothing showed which phase lost the time.

## Measuring

`PhaseTimer` belongs to the stepping thread, so no interface between the worker and the engines changed. A record for each
occurrence would log about 20 KB a second, so a step's occurrences of one phase are summed.

In lock-step, all machines leave a phase together, and its end times say nothing. `summarize_phases` therefore ranks the machines by
their time without the wait for peers that have not sent. That wait still appears in the wrong phase if the previous one ends without a
collective operation: the wait for the slowest reference counts as `indexing`.

All figures below are of the 12x12 quench on 4 cores of a Zen 5 machine whose load average was 60 to 450. Bytes and phases are exact.
Processor times varied by 20% between runs, and wall times mean nothing. All digests were equal.

## Messages

`budget_benchmark`, 16 workers, 4.2e6 terms, 56 steps, no correction. A third of the entries cross.

| Phase | Change | MB before | After | Phases before | After |
|---|---|---|---|---|---|
| Verification | One operand for each source, peer and layer, instead of each entry | 311 | 234 | 63 | 63 |
| Products | The same, and an entropy code; totals travel with the next order's operands | 1,522 | 937 | 2,046 | 972 |
| Linking | Entropy-coded keys and replies; a gate is its position in the lists of the key's modes | 834 | 386 | 170 | 168 |
| Selection | The same code; histograms travel with the branches | 647 | 357 | 753 | 429 |
| Moves | Only the leaving terms are encoded; 4.6 processor seconds became 2.5 | 120 | 120 | 52 | 7 |

Verification sends incompressible operands, so its 25% is the gain of the shared operands alone. The code gains the other 18% of the
products. Rank 0 sent 2.5 times the mean in selections, since it broadcast each histogram; now the most is 1.1 times.

Later, the tallies of absorptions joined the step's totals. That removed another 224 phases, and two barriers from each step.

Leaves have about two entries, so their operands still travel once for each. Naming them would have cost more than it saves.

Rounds of selections and links now overlap their transit with the next round. Workers in threads cannot show that gain. The
threshold of a selection is then two rounds old, so a round has a tenth of the terms instead of a sixth.

With the correction, on 2 worker processes of 2 threads, at 1e7 terms and 48 steps, in single runs that include the
correction's own changes:

| | Sent GB | Of those in evaluations | Phases | Resident bytes for each term |
|---|---|---|---|---|
| Before | 2.43 | 0.52 | 3,565 | 325 |
| After | 0.88 | 0.15 | 2,162 | 281 |

The correction's ghosts send all 8 snapshots at once, as second differences, and keep them in 16 bits.

**Wrong guess:** that those ghosts would halve the 64 bytes of their sums. With 32 bits they took 43 to 60 bytes for each term.

**The cost:** the code takes about 10% of the processor time of 16 workers without a correction, also on a fast network.

## Processor time

One worker, the seventh window of that job, three alternating runs, in seconds.

| Change | Phase | Before | After |
|---|---|---|---|
| A Bloom filter, lookups in batches, and routing without jumps | Linking | 4.2, 3.3, 3.5 | 3.0, 2.5, 2.7 |
| Penalties without writes, and no tie test for each proposal | Selection | 1.8, 1.3, 1.5 | 1.6, 1.5, 1.4: no gain |
| Operands of 1 or 2 bytes | Products | 3.0, 2.7, 2.9 | 2.2, 2.2, 2.2 |
| Widths chosen by trial, also without rounding; the first three windows on 2 workers | Products | 12.4, 12.7, 12.9 | 11.4, 11.1, 11.6 |

Rounded operands have 5.6 bits in the first order, 1.6 in the second, 0.3 in the third, and are nearly all 0 in the fourth.

On 16 workers, linking fell from 7.1 to 5.7 s and the products from 4.7 to 4.2 s. So 16 workers still need about twice the processor time
of one. Part of that is an artifact: they shared the caches of 4 cores.

## Shares

A change of shares between windows moved the terms, and built a matrix for half a layer. The next selection now applies it, unless a
share falls below 0.6 of the present one or memory is short. That saves one move and one matrix for each change; I did not time it.

## Tried without gain

- Routing in separate loops, so that no store's address waits for an owner: linking on 16 workers took 5.5, 4.7 and 5.2 s against 4.5, 4.8 and 5.5.
- Other weights in the map. With a source counting 4 to 21 times a leaf, and new terms 0 to 2 more, the busiest worker had 1.06 to
  1.08 times the mean entries. In the selection it had 1.3 to 1.65 times the proposals, without a trend.

## Not built

| Option | Estimate |
|---|---|
| Keeping the links of the terms that stay | New terms and promoted leaves must list their branches, about half as many as all sources have. The old matrix would stay during the selection, and moves invalidate it. Linking is now a fifth of the bytes |
| Predicting first-order operands from the previous step | 7 of 60 bytes for each term and window, for 5 more bytes of memory |
| Pushing the few nonzero operands of the fourth order | 14% of the products |
| Keeping freed pages | A selection needs less than the steps, so most pages are reused within seconds. System time was 3% here; separate machines may differ |
| Half the memory | A term has 29 bytes of key and value, 48 to 59 of entries, 32 of snapshots and about 57 of stored values. Entries of 4 bytes need tiles, which would have about 20 entries each |
