# Balance of the layer rule: moves of slices

**Problem.** On 8 idle local workers of 4 threads, `hubbard` at 2.3e-6 took 16.2 s, of which the median worker needed 10.9. The last worker had 30% more work in
the products, all workers waited 1.1 s for rank 0's label search, and a period had four collective operations. A rebalance rebuilt the stores, the indices and all
ghosts, so the policy almost never found one worthwhile. [layer-map.md](layer-map.md) describes the labels.

All runs here are on six cores of a heavily loaded AMD EPYC, where wall times vary by over 20%. So the tables have counts. **Imbalance** is the modelled work of the
most loaded worker, summed over all stages, over that of the mean worker. `points` has the same hash before and after in each row.

## Cause

Labels that are uniform at the switch drift. On 8 workers the imbalance rose from 1.10 to 1.29 within 17 periods, and then fell to 1.18. The bias of one parity, that of
all gates of a group, passes through 0 at about that time: -0.04 at the switch, and 0.08 after 25 periods. No sample of the early operator shows that.

| Training sample, with whole cells and no later move | Imbalance on 8 workers | On 16 |
|---|---|---|
| Sources at the switch, and random terms | 1.17 | 1.14 |
| Its smaller terms; both | 1.17; 1.17 | 1.06; 1.15 |
| Four strata by length; by rarity of the modes | 1.13; 1.17 | 1.09; 1.20 |
| With three periods of the pilot | 1.17 | 1.24 |
| Sources 10 periods later; 20 periods later | 1.18; 1.05 | 1.19; 1.09 |

These are single searches on dumped samples, whose luck matters as much as the sample. **Wrong guess:** that a better search would remove the drift. So the map now
follows it.

## Design

- **A move is in place.** Donors send the terms of some slices, and leave the slots absent. Recipients insert them into their index.
- **Ghosts and entries stay,** except for a source that moves or has a partner that does. Its owner clears its flag, and redirects its exports to an absent slot. The next stage
  then removes its old ghosts and announces new ones, with the usual messages.
- **The plan is incremental.** The measured work of each worker is divided among its slices by a sample. The most loaded worker gives away the slice that adds the fewest
  ghosts, until none has over 1.02 times its share. A cell has 32 slices instead of 16.
- **Shares follow the speeds,** between 0.4 and 1.3 times the scheduler's. The mean deviations shrink by the part that their variation between periods explains.
  Once a worker has used two thirds of its memory, the scheduler's shares apply again.
- **Up to 16 workers search for labels.** A third of them use only symmetric cuts. A source counts only in the layers in which it is one.
- **A period has one collective sum,** with the checks, the loads, the resources and the values.
- In its first half, a run that may switch no longer waits for the pilot. After a resize it stays on one worker until the switch, if each has 1 GiB free; the map for single gates
  had taken 1.4 s there, and served five steps.

## Results

Shares are equal, and workers have one thread, or two in the first row. New slots count in blocks of 512, which adds some percent to the imbalance at these sizes.

| Job | Workers | Imbalance before; now | Of whole periods | Remote ghosts for each entry | Exchanges |
|---|---|---|---|---|---|
| `hubbard` at 5e-6 | 8 | 1.22; 1.12 | 1.18; 1.07 | 0.075; 0.081 | 980; 603 |
| | 13 | 1.22; 1.10 | 1.21; 1.05 | 0.103; 0.117 | 980; 599 |
| | 16 | 1.25; 1.15 | 1.24; 1.10 | 0.118; 0.119 | 980; 602 |
| `hubbard` at 7e-6 | 64 | 1.38; 1.33 | 1.25; 1.23 | 0.184; 0.185 | 942; 650 |
| `quench` at 1.2e-5 | 16 | 1.36; 1.21 | 1.24; 1.10 | 0.078; 0.080 | 932; 566 |
| `disordered` at 1.6e-5 | 16 | 1.23; 1.15 | 1.21; 1.09 | 0.168; 0.176 | 626; 440 |
| `periodic` at 1.4e-5 | 16 | 1.18; 1.10 | 1.16; 1.08 | **0.415; 0.208** | 700; 566 |

The 64 workers have only 2e5 terms each, which is too few for a move to pay.

| Change | Its own gain |
|---|---|
| Moves of slices, on samples of `hubbard` at 2.3e-6 with the same labels, every 10 periods | Imbalance 1.15 to 1.08 on 8 workers, 1.17 to 1.08 on 16, and 1.36 to 1.14 on 64, for 6 to 8% more remote ghosts. Shares that differ 1.7-fold add 2 to 5% more |
| Keeping the lists | The period after a move of 2 to 3% of the terms has 1.15 to 1.35 times the usual work, and after a rebuild 2.1 times. The plan and the transfer take 0.3 to 0.4 periods |
| Symmetric cuts, on samples of `periodic` for 8 workers | Remote ghosts for each entry 0.38 to 0.13, local ones 0.33 to 0.50 |
| The search: bit masks of sources, early rejection, 2,000 steps on each of 32 threads | 0.22 s on each worker instead of 2.2 s on rank 0, both loaded |
| One sum | The exchanges above |
| No wait for the pilot, which takes 0.45 s on four threads | Not measured by itself |

**Why `periodic` had twice the ghosts.** Its candidates have three kinds of images in about equal numbers, and the search kept one kind. A symmetric bit was the parity over that
kind's two images, which is empty for a cut that is symmetric itself. So its best cuts were lost, also for the slices.

**Noise.** With equal workers on the loaded machine, the shares stayed at 1.00 in the run that I traced. With competing processes on two of six cores they moved to between 0.63 and 1.24;
the run took 12.0 s instead of 12.3, which is within the noise. Machines of different speeds were not measured here.

## What remains, and what failed

- **Stages stay 7 to 9% uneven** on 8 and 16 workers when the periods are even to 3%, so the target of 5% is missed. The slices of a cell have the cell's distribution over the
  stages, and no small move changes that.
- Two or three times the weight of the deviation gives 1.04 to 1.06 for `hubbard` on 8 workers, with a quarter more remote ghosts, and nothing on 16. Half the steps of the search cost 1% of the modelled time.
- New labels after 20 periods would give 1.05, but their move costs about as much as they gain.
- A resize, a change of shares by the ShareBalancer, and the removal of absent slots still rebuild the stores.
- The step agreement still follows the period's sum, and the steps before the switch run on one worker.
