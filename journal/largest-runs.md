# The largest runs

## Questions

One machine holds about 3e8 terms of a budget, and 16 machines have left these open:

1. How many steps does a budget of 6.4e8 terms trust, and in what time on 64 machines of 8 cores, the size of the target? 1.6e8 terms trust 74.
2. Where does the time go there? Phases that grow with the number of peers do not show on 16.

The machines, the columns and the way of counting are those of [the breakdown on 16 machines](time-breakdown.md#method). Each row is one run.

## The main job with 6.4e8 terms, at dca369d8

The job has `"accuracy": {"tolerance": 0.01, "max_terms": 6.4e8}` and 64 workers, with TLS and default saves. One worker was killed in step 39 of
the last budget, two steps after a save. The restore took 20 s, and the first step after it was saved 57 s after the kill.

**It trusts 78 of 80 steps, in 1,613 s.** The target is 80 in 1,200 s. The operator has 1.0e10 strings.

| Budget | Steps trusted to 0.01 |
|---|---|
| Default limit | 58 |
| 1.6e8 | 74 |
| 6.4e8 | 78 |

Sz is 0.0436 +- 0.0003 at step 40, 0.0242 +- 0.0034 at step 60, and 0.0100 +- 0.0106 at step 80. Extrapolating 4 steps for a factor of 4, the largest
budget of 1e9 would trust 79, so I did not run it. These late bars are estimates: on small lattices, step 80 has a bias of 0.011 to 0.023.

**The limit is about 68 s, so the run takes 24 times its limit.** That is the processor limit of the run on 16 machines, whose machines each had as many terms. I
measured no single machine of this set. The 722 GB that were sent need 45 s at 250 MB/s for each machine.

| Phase | Wall | Half | 90% | Last | Computing | Sending | Transit | Disk | Waiting | Tail: work | Machine | Network or disk | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| other | 464.8 | 177.0 | 185.5 | 197.2 | 87% | 0% | 7% | 0% | 5% | 0% | 53% | 47% | 0.65 |
| products | 220.6 | 94.2 | 198.9 | 318.9 | 42% | 2% | 11% | 0% | 45% | 14% | 83% | 3% | 267.95 |
| evaluation | 177.2 | 108.5 | 141.8 | 185.7 | 71% | 0% | 8% | 0% | 20% | 12% | 78% | 11% | 98.51 |
| linking | 168.3 | 61.6 | 107.3 | 182.8 | 53% | 1% | 9% | 0% | 37% | 16% | 83% | 1% | 149.55 |
| early evaluation | 139.6 | 124.8 | 239.7 | 315.9 | 57% | 0% | 0% | 0% | 43% | 0% | 100% | 0% | 0.00 |
| selection | 137.8 | 33.8 | 72.3 | 140.6 | 38% | 2% | 15% | 0% | 44% | 15% | 83% | 1% | 44.61 |
| matrix | 73.3 | 19.4 | 36.4 | 75.1 | 36% | 0% | 24% | 0% | 40% | 12% | 79% | 9% | 67.06 |
| indexing | 57.5 | 2.7 | 10.9 | 43.6 | 37% | 0% | 1% | 0% | 62% | 7% | 92% | 0% | 0.11 |
| moves | 54.7 | 12.7 | 28.5 | 49.2 | 18% | 1% | 33% | 0% | 49% | 4% | 27% | 69% | 92.76 |
| ranking | 14.9 | 3.4 | 7.4 | 15.3 | 48% | 0% | 5% | 0% | 46% | 19% | 74% | 7% | 0.39 |
| totals | 11.7 | 0.7 | 2.1 | 6.3 | 33% | 3% | 9% | 0% | 55% | 8% | 44% | 48% | 0.01 |
| reference | 11.5 | 8.6 | 20.5 | 44.4 | 51% | 0% | 0% | 0% | 49% | 0% | 100% | 0% | 0.00 |
| save | 6.2 | 5.2 | 10.3 | 19.9 | 0% | 0% | 0% | 57% | 43% | 0% | 0% | 100% | 0.00 |
| all | 1546.2 | 655.3 | 1068.8 | 1614.2 | 57% | 1% | 8% | 1% | 34% | 10% | 83% | 8% | 721.70 |

| Level | Members | Seconds | Processor seconds of the busiest member |
|---|---|---|---|
| Budget 2.6e6 | 5 | 35 | 82 |
| A cutoff | 64 | 94 | 36 |
| Budget 1e7 | 11 | 76 | 159 |
| A cutoff | 64 | 112 | 43 |
| Budget 4e7 | 22 | 196 | 348 |
| Budget 1.6e8 | 64 | 313 | 598 |
| Budget 6.4e8, with the kill | 64 | 712 | 2,514 |

- **64 machines are slower than 16 on the same budget:** 313 s against 191 s for 1.6e8 terms, on another set of machines.
- **The tail is half of the time.** Half of the machines finish their parts in 655 s, and the last in 1,614 s. By 83% the last one is a slower machine, and
  it is another one in each of the 12,790 exchanges: none was last in more than 9% of the phases. The machines are virtual and share their hosts.
- **The two levels with a cutoff take 206 s for almost no work,** because they ran on all members.
- A machine spends about 2,060 processor seconds on the last budget, and a single one of the earlier set 400 on as many terms.

My guess before the run was 10 minutes, from the time on 16 machines.

## Further questions

3. Do the changes that followed this run, to the small levels and to page faults, shorten the job on separate machines? One machine has no
   such tail. 16 machines and 1.6e8 terms suffice, since that run has an earlier figure.
4. Does the layer rule hold 1e11 terms through a destroyed machine, and in what time? They need 64 machines' memory.
5. How long does the night take on those machines? Its last figure is of 0.3.0.
6. How long does the layer rule take on 64 machines of one core with slow links?
7. Do the promises hold through real power losses, a partition and a destroyed machine? Five small machines suffice.

## The main job on 16 machines, before and after

Both runs have `max_terms` 1.6e8, the same machines, and equal `points`, with 74 trusted steps. The later commit ran first.

| Commit | Seconds | Exchanges |
|---|---|---|
| dca369d8 | 447 | 18,283 |
| a627dd23: smaller subgroups, kept pages, less processor time | 318 | 9,495 |

These machines were slower than those of the earlier 342 s: a budget of 1e7 took 67 to 86 s on one, with a median of 76. The last budget of the later commit
took 177 s, **so its weak-scaling efficiency is 43%, and 16 machines do the work of 6.8.** That counts terms, not entries, and uses the logged steps of the job's last level, which
starts with the reference that the earlier levels have built. The earlier 22% is of a job with that budget alone, so the two figures are not comparable; the 1.4 times above is.
The processor limit of the whole job is its 1.04e11 entries at the single machine's rate, or 93 s. The job takes 3.4 times that.

| Phase | Wall | Half | 90% | Last | Computing | Sending | Transit | Disk | Waiting | Tail: work | Machine | Network or disk | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| evaluation | 61.8 | 51.4 | 60.9 | 70.7 | 83% | 0% | 4% | 0% | 13% | 64% | 26% | 10% | 19.28 |
| products | 50.3 | 38.1 | 54.3 | 67.1 | 66% | 4% | 5% | 0% | 24% | 26% | 69% | 5% | 55.09 |
| other | 48.7 | 0.4 | 0.7 | 1.0 | 23% | 7% | 30% | 0% | 40% | 0% | 13% | 87% | 0.02 |
| early evaluation | 45.9 | 44.6 | 64.0 | 71.1 | 71% | 0% | 0% | 0% | 29% | 0% | 100% | 0% | 0.00 |
| linking | 27.8 | 24.5 | 33.6 | 40.9 | 74% | 2% | 1% | 0% | 22% | 45% | 54% | 2% | 20.68 |
| selection | 25.9 | 15.8 | 23.0 | 29.0 | 63% | 3% | 8% | 0% | 26% | 56% | 42% | 1% | 8.40 |
| moves | 10.1 | 3.0 | 7.7 | 9.2 | 20% | 0% | 29% | 0% | 50% | 5% | 20% | 75% | 7.07 |
| reference | 7.2 | 6.4 | 10.3 | 12.4 | 69% | 0% | 0% | 0% | 31% | 0% | 100% | 0% | 0.00 |
| matrix | 7.1 | 5.7 | 7.7 | 9.8 | 71% | 1% | 7% | 0% | 22% | 51% | 41% | 7% | 11.61 |
| indexing | 5.7 | 2.3 | 3.3 | 5.1 | 74% | 0% | 1% | 0% | 25% | 53% | 44% | 3% | 0.02 |
| ranking | 4.4 | 2.6 | 3.7 | 5.5 | 72% | 1% | 3% | 0% | 24% | 60% | 37% | 3% | 0.08 |
| all | 299.9 | 197.7 | 274.1 | 328.7 | 70% | 1% | 4% | 1% | 24% | 31% | 61% | 8% | 122.27 |

I did not repeat the run on 64 machines with these changes. It costs 230 core-hours, and its values would be the same.

## 1e11 terms, at 61e78e68

`hubbard` with the layer rule and the cutoff 2.3e-7 has 1.03e11 terms, 1.3e10 of them stored, in 43 bytes each. **It took 697 s on 64 machines of 8 cores,** one of which
was destroyed after 289 s. The target is 200 s, and 0.3.0 took 894 s on other machines. No second run has checked its bits; its exact checks passed.

| Phase | Wall | Half | 90% | Last | Computing | Sending | Transit | Disk | Waiting | Tail: work | Machine | Network or disk | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| products | 135.2 | 57.9 | 87.6 | 136.5 | 67% | 0% | 4% | 0% | 29% | 2% | 97% | 1% | 28.17 |
| move | 117.1 | 14.0 | 29.3 | 87.2 | 30% | 2% | 22% | 0% | 45% | 1% | 24% | 76% | 141.30 |
| replies | 47.2 | 2.9 | 5.7 | 9.6 | 36% | 0% | 21% | 0% | 43% | 0% | 75% | 25% | 0.00 |
| totals | 21.0 | 0.0 | 0.2 | 0.5 | 2% | 5% | 27% | 0% | 66% | 0% | 1% | 99% | 0.01 |
| other | 16.4 | 0.9 | 1.4 | 2.3 | 64% | 1% | 7% | 0% | 28% | 0% | 45% | 55% | 0.00 |
| sweep | 13.7 | 13.3 | 16.8 | 26.3 | 80% | 0% | 0% | 0% | 20% | 3% | 97% | 0% | 0.00 |
| scan | 9.2 | 7.2 | 14.7 | 33.9 | 57% | 0% | 0% | 0% | 43% | 1% | 99% | 0% | 0.00 |
| requests | 7.3 | 6.0 | 11.8 | 22.6 | 54% | 4% | 0% | 0% | 42% | 0% | 96% | 4% | 138.38 |
| save | 5.9 | 4.9 | 9.5 | 18.7 | 0% | 0% | 0% | 58% | 42% | 0% | 0% | 100% | 0.00 |
| index | 4.9 | 4.8 | 5.7 | 9.2 | 84% | 0% | 0% | 0% | 16% | 6% | 94% | 0% | 0.00 |
| all | 380.7 | 112.5 | 183.3 | 348.5 | 56% | 1% | 6% | 3% | 34% | 1% | 67% | 31% | 307.87 |

The table has only the steps, which took 381 s. Half of the machines finished their parts in 113 s, which I take as the limit for this code, so the run takes 6 times its limit.

- **Three evictions of stragglers cost 40 to 60 s each.** The slow machine has to send all its terms first. The recovery took one of them back, and it was evicted again.
- **The destroyed machine cost 205 s,** from layer 270 until the run was there again, with one eviction and one move. The target for repeated work is 60 s.
- **Copies lag behind the computation.** At the fault, the saved layer was 240. At the end it was 270 of 400, since the copies of layer 315 had not finished in 88 s.
  The steps between saves took 3 to 7 s.

1e12 terms were not run. They need about 640 such machines for their memory, and this size misses its target 3.5-fold.

## The night, at 61e78e68

Seed 7 on the same 64 machines, with a 65th for the clients: **all 300 jobs succeeded in 239 s.** The target is 50 s, and 0.3.0 took 116 s with another seed on other machines; I ran no
earlier release beside it, so a regression is not excluded. 291 jobs had ended after 121 s. The last ones were large quenches with single gates, while half of the workers
were idle. The light user's median was 0.15 s, and the 99th percentile 0.62 s (target 0.5). Their `points` were not compared with references.

## 64 machines of one core, at 9d213e67

`hubbard` at 1.8e-6 with the layer rule, and each machine capped at 152 Mbit/s, took **39 and 49 s** in two runs with equal `points`. The target is 20 s, and 0.6.0 took 165 s. The 3.8 GB
that were sent need 3 s. The fullest worker had 1.4 to 1.75 times the mean.

## What stands in the way

On 64 machines the tail is larger than the work: 349 against 113 s with a cutoff, and 1,614 against 655 s with a budget. Each exchange waits for whichever machine its host has
just slowed. Shares by speed and evictions follow only lasting differences, and each costs a move. Hiding this tail needs either a second copy of each
worker's terms in memory, or steps that do not wait for all peers. Neither is built. Machines that do not share hosts may not have this tail; I had none.

## Faults on five separate machines, at 9d213e67

`history_recorder.py` ran four clients for 270 s, beside an `accuracy` job with 2.6e6 terms and a job with the layer rule. The faults were power losses of a worker, of two
control machines in turn and of all five machines, a partition, a one-way partition, and a destroyed control machine.

The checker read 9,041 requests for 302 jobs with 22 recoveries, and found no lost job and no wrong result. The two large jobs had the `points` of `run`, after 3 recoveries and 1.

**Its completion check failed.** No job was active, but the recorder's last pass over all results ran out of time: it sends a third of its requests to the destroyed coordinator, and waits 2 s
for each. I read all 302 results again through the others, and added them to the history. They passed the other checks.
