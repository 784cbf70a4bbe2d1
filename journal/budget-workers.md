# Term budgets on many workers

**Problem.** [The budget engine](term-budget.md) ran in one process and could not be saved, so `accuracy` jobs could not use it.
[term-map.md](term-map.md) covers the map.

## The exchange

| Option | Why not, or why |
|---|---|
| The prototype's ghost sources: a request and a reply in each product | Two phases, and replies of 64-bit sums. It suits cutoff jobs, whose few sources have many partners; here 30% of the terms are sources. Not built |
| A fingerprint for each remote branch while the matrix is built | 21 bytes for each of about 45 branches of a source. Not built |
| **The key once to each peer, then one operand for each remote entry** | One phase for each product, no atomics, and the same gather as for local entries. Both ends derive the order from one byte of reply for each branch |
| One operand for each source and peer instead of each entry | I estimate a fifth fewer bytes. Not built |

The correction needs the rates of 8 periods at once. Ghosts with all 8 snapshots would take about 200 bytes for each term, so
their part is computed one snapshot at a time into 64 bytes.

## Saves

Saving only between windows would repeat minutes of work, and the half layer before a selection needs the old matrix anyway. So a
save has the selection and the pending snapshots. Evaluating those at a save instead would make it collective.

**A fault of the first design:** a term stayed exactly evaluated for the rest of its group of periods, so the end of a run changed
the bits of an extension. Each period now decides alone. That moved the estimates of 1e5 terms by at most 7e-5 at three steps checked.

I did not build the log of keys. An export of 1e7 terms on each of 15 machines paused them for 0.15 to 0.5 s, against 45 s for a
window, and a tenth of the keys changes in each.

## Each change alone

`budget_benchmark`, 12x12, workers in threads. The first two rows are the quietest of three runs on 32 EPYC cores, at 8e6 terms
and 40 steps; other runs took up to 2.3 times as long.

| Change | Measure | Before | After |
|---|---|---|---|
| Planned map and operands of 1-4 bytes, without a correction | seconds on 8 x 4 threads; 1 x 32 takes 8.2 | 15.1 | 12.2 |
| The same with a correction, and evaluation while waiting | the same; 1 x 32 takes 18.1 | 35.7 | 29.8 |
| Operands of 1-4 bytes | bytes for each ghost and step | 13.2 | 8.4 to 9.2 |
| Rounded operands, packed in bits | the same | 9.2 | 5.2 |
| At most 2^21 unresolved strings | entries at 8e6 terms, 24 steps; estimates moved by 1e-7 | 1.62e9 | 1.34e9 |

Rounding the operands left the estimates of 1e7 terms at steps 40 and 80 unchanged in four digits. It starts at 2^22 terms, since
the bars of smaller budgets had been calibrated without it. So no exact reference has checked it.

Summed over the phases of 8 workers, the slowest took 1.7 times the mean in selections, 1.4 in products and 1.25 while linking,
on a loaded machine.

**A crash:** GCC aligned a returned 64-byte value only for the caller's instruction set, and an AVX-512 callee stored to it.
`Lanes` no longer states an alignment.

## Questions for separate machines

One machine cannot answer these, since its workers share memory bandwidth, have equal speeds and no network, and hold 4e8
terms at most.

1. What do 16 machines of 8 cores achieve against one with a sixteenth of the terms, with TLS and saves? That is the size
   at which 0.6.0 had an efficiency of 17%.
2. How many of the 80 steps of the 12x12 quench are trusted to 0.01 after 20 minutes, with a worker killed? The bar at
   step 80 is 0.03 at 1.6e7 terms, so it needs over 1e9. This is run only if the first answer is good, and on no more
   machines than that answer shows to be necessary.
3. The first run had an efficiency of 14%, and lost most of its time to bytes and to shares that followed noise. What do
   rounded operands, early local products and shares from product rates gain on the same 16 machines? And how many steps
   does that size trust, with a worker killed?
4. That size trusts 73 steps, with a bar of 0.0123 at step 80, which falls 1.8-fold for four times the terms. So 5e8 terms
   should trust all 80, and not the 2e9 that I had extrapolated. Do they, and within 20 minutes? Sixteen machines would need about
   45, so this takes 64. It is also the first run of budgets on more than 16 machines.

## Answers

All are single runs on virtual machines, of which the scheduler used 15. A machine sends 190 to 280 MB/s in lock-step phases, and an
empty phase takes 6 ms. Memory that has been free for some seconds takes 0.7 to 2.5 s for each GiB to touch again.

| Run, 80 steps | One machine, 1e7 terms | 16 machines, 1.6e8 terms |
|---|---|---|
| dd754dc | 67 s (55-102), 5.3e9 entries | 423 s, 7.6e10 entries, 225 GB sent: **14%** |
| ec8fe6c, other machines | 103 s (84-135) | cancelled at step 56 after about 430 s, 117 GB sent |

In the first run a plain step took 2.1 s, of which the mean worker computed for 0.6. A selection took 16 to 32 s, and the
evaluations of the fourth window were twice as long on the slowest worker as on the mean.

**Wrong guess:** that busy times show a machine's speed. The first window gave shares from 0.3 to 1.9 to machines that mostly
differed by under 1.3 times, and each of six changes rebuilt the matrix.

**Wrong guess:** that the rates of the products would cure that. In the second run the first window still gave 0.2 to 1.7, and
four workers were evicted as stragglers, since four consecutive steps counted as four observations. Now a window is one
observation, and windows in which the operator still grows count for no share.

With that rule, a job with a tolerance of 0.01 and `max_terms` 1.6e8 evicted no worker. It lost a machine after 7 minutes, and trusted 73
steps after 1,043 s. Its last level alone had the estimates of the first run in four digits, at each eighth step from 40 on, so rounded operands
and the failure changed none of those. The coarser levels took about 7 minutes, mostly in message latency.

Its shares were still too uneven: 6e6 to 1.7e7 terms on machines that differed 1.6-fold, and up to 5 times the mean at 2.5e6 terms. The
rate of a small product is mostly overhead, so nothing restored equal shares. Shares now follow the root of the rate.
So a member that is four times slower keeps half a share.

**Wrong guess:** that 5e8 terms would trust all 80 steps. They trusted 72, after 1,432 s and one lost machine. The scheduler took only 44
of the 64 machines, and evicted none. The levels before the last took 14 minutes.

| `max_terms` | Sz at step 56 | 64 | 68 | 72 | 80 | Bar at 56 | 72 | 80 |
|---|---|---|---|---|---|---|---|---|
| 1.6e8 | 0.0320 | 0.0234 | 0.0197 | 0.0163 | 0.0096 | 0.0052 | 0.0096 | 0.0123 |
| 5e8 | 0.0309 | 0.0189 | 0.0145 | 0.0122 | 0.0098 | 0.0029 | 0.0100 | 0.0118 |

The larger run lies within the smaller one's bars at each fourth step from 40 on, but moves step 68 by 0.005. So the late values still
oscillate with the budget. Coarse levels should run on few machines, or be skipped.

## Not tried

- Spreading the reference over the workers. It takes 5 of the 48 s of 8 workers at 1e7 terms.
- Products in two streaming passes instead of gathers. I estimate 4 instead of 12 ns for an entry, or 13% of a run.
- A map that balances each worker's traffic and the next selection, and evaluation costs that grow with a string's length.
- Keeping the links of the 90% of the terms that stay. They are now about half of the bytes.
- Keeping freed memory between windows.
