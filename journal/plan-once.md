# Planning each run once

Problem: the night at scale 1 on 64 x 8 cores had 297 of 300 jobs done after 825 s, though its work is 82 s of that cluster.
Runs started on one worker before their pilots, forecast memory was not reserved, and six rules then moved or suspended
them. The simulator showed none of this: its moves and its spreading were free, and its memory estimates exact.

## The simulator

| Cost | Model | Source |
|---|---|---|
| Spreading | Each doubling of the workers adds 0.25 (orbits), 0.7 (Floquet) or 1.5 (gradients) of the work, and 0.02-0.19 s to each step | A periodic quench took 90 s on 1 machine and 30 s on 8, 13 s of it in 2,700 phases. Floquet: 25, 21, 16 s on 1, 2, 4. Gradient: 13, 16, 16 s |
| Moves | After the end of the step, half of the fullest member's terms at 150 MB/s | Pairs of machines carry 45-150 MB/s; a resize of a Floquet run took effect after 41-53 s |
| Saves, restores | 2 GB/s for each member | A guess |
| Forecasts | Wrong by up to 1.4x either way; pilots take 0.1-2 s; the next step's growth is underestimated by 20% | one-plan.md |
| Growth | 1.08x to 10x in a step | The night's families |
| Machines | Speeds differ by up to 2x, and are measured within 5%; 3% of the work is serial | 66-148 ns for a branch |

`NightTest` runs 300 such jobs (37,000 core-seconds) on 64 x 8 threads, and checks the five promises after every tick. The
earlier scheduler, with the first prototypes' 0.45 for orbits, on four seeds with a bound of 71-80 s:

| Scenario | Seconds | Resizes | Suspensions | Restarts for memory | Estimated over true time |
|---|---|---|---|---|---|
| The night | 215-327 | 96-146 | 193-333 | 0 | 0.6-6.9 |
| Large jobs with 3x the memory and spreading cost, forecast at 0.3x | 715-831 | 164-244 | 262-378 | 2-7 | 0.21-1.95 |
| Measured on real machines (one-plan.md) | over 900 | 302 | 144 | 17 | 0.32-18.7 |

Two failures were not reproduced. The simulated runs save every 60 s, so a restart lost at most 91 core-seconds and not
minutes. And a small job with a forecast of 1e5 times its size ended within 5 s when it was submitted amid the night; the real
one had been spread before it was suspended.

## Design

A pass builds a snapshot (`Plan`), sizes the runs, maintains the attempts, starts overdue and critical runs, and gives the
remaining threads to the users in turn. The sizes come from one bisection for the makespan, as before. What is new:

- A long run waits for the pilots of its batch, and starts with its peak memory reserved.
- A blocked run claims its workers, with a backfill deadline that is set once. A deadline that followed the forecasts would let
  a stream of underestimated runs starve it.
- Young attempts are discarded instead of suspended, and restarted instead of moved when that is faster.
- The cost model has separate coefficients for computation, exchange and latency, for each kind of run.

## Trials in the simulator

Means over 12 seeds, or ranges over 4. Each row adds to the last, with 0.45 for orbits. Differences below about 10 s are noise.

| Change | Seconds | Resizes | Suspensions | Discarded |
|---|---|---|---|---|
| First version | 210-247 | 4-8 | 18-99 | 1-5 |
| Small steps calibrate only the latency; a makespan for each user at their limit; no preemption for equal shares if the queue ends within 5 minutes | 195-251 | 1-4 | 0 | 1-19 |
| The fastest machines to runs of 1-2 workers instead of the widest | no gain (196-247 without), removed | | | |
| A margin of 0.2 or 0.4 on the time of each run | 209, 227 against 213 | 2-3 | 0-1 | 6-18 |
| Trials of large runs are discarded, but restart at once | 226 | 3 | 4 | 85 |
| They wait for the other pilots too; margin 0, 0.25, or 0.5 / n^0.3 | 204, 210, 201 | 1-2 | 0 | 18-34 |
| Runs that need most of a worker's memory are placed first, and evict young runs; margin 0.5 / n^0.5 | 206 | 1 | 0 | 295 |
| Young runs are discarded only if that makes the placement ready | 205 | 3 | 0 | 56 |

- **Dividing a step's excess time between exchange and latency in proportion failed.** The first steps are all latency, and
  doubled the exchange coefficient within 10 s. The makespan went from 137 to 227 s, and runs shrank.
- **A discarded trial that restarts at once takes the cluster.** It saw a makespan of 21 s, and got 25 workers instead of 2.
- **One pool of critical threads does not fit the night**, whose large runs need about 70% of the machines. The limit is now for
  each user. Without any limit the night was no faster (224 against 226 s).
- **With two members of the widest runs lost after 90 s**, the night took 245 s with 40 suspensions while the runs were sized anew.
  With their former member counts, and the last row's change, it took 225 s with 6.
- **What remains** is spreading, which about doubles the work, and runs on 2 or 3 workers whose forecast was 25% too low. Their
  members hold 15 GB or more each, so a move takes longer than it saves.

A light user's job once waited 15 s: the ranking of workers counted the memory of a run that was being suspended as free.
Seed 294 of `RandomScheduleTest` found a livelock: a large run evicted a smaller one of higher priority, which evicted it again
once its user had more usage. Size now evicts no higher priority, and a run is discarded for others at most five times.
With the large jobs forecast at 0.3x, eight seeds have 0-3 restarts for memory and 52-216 suspensions.

## Real machines

Seed 0 on virtual machines of 8 cores and 32 GB, one run each. The engines changed since 313fcf2 too.

| Scale, machines | Seconds | Resizes | Suspensions | Discarded | Restarts for memory | Light user, p99 | Estimated over true time |
|---|---|---|---|---|---|---|---|
| 0.06, 8 | 53; 299 jobs by 39 | 1 | 0 | 6 | 0 | 0.32 s | 0.43-1.45 |
| 1, 64 | 158; 290 jobs by 85 | 1 | 0 | 16 | 0 | 0.37 s | 0.48-1.22 |

The tail at scale 1 was five spread runs that took 93-152 s, against predictions of 50-58 s. Their estimates were about right
after 25 s, but no worker was idle before 49 s, and by then a move cost more than it saved. The causes:

- Each doubling added about 0.55 of the work with orbits, and 0.9-2.4 for Floquet. The priors were 0.25 and 0.5.
- The forecast time of a branch was 111-290 ns among orbit jobs whose true times are alike. A pilot's time is multiplied by its
  machine's speed, which was measured at the start and drifts by 2x. The leader now pools these times for each kind of run, and
  takes the square root of a measured speed.

`NightTest` with these costs (22,500 core-seconds, a bound of 44 s; work wrong by up to 1.25x and timing by up to 1.6x), as means
over 8 or 12 seeds:

| Variant | Seconds |
|---|---|
| The former priors, without pooling | 179 |
| The measured priors, without pooling | 180 |
| The measured priors, with pooling (kept) | 159-161 |
| The last run may also evict small runs in order to grow | no gain |
| More workers as long as the speed rises with n^0.1 instead of n^0.25 | 156 |
| A margin of 1.1 or 1.45 instead of 1.25 | 160, 165 |
| The spread runs' overhead counted at 0.8 or 1.15 in the makespan | 199, 163 |

At these costs the bisection's own makespan is about 127 s, so 120 s needs a cheaper exchange.

Two nights with the measured priors and pooling, at scale 1 on 64 machines:

| Seed | Seconds | Resizes | Suspensions | Discarded | Restarts for memory | Light user, p99 | Estimated over true time |
|---|---|---|---|---|---|---|---|
| 0 | 153; 297 jobs by 115 | 0 | 0 | 14 | 0 | 0.32 s | 0.67-1.39 |
| 1, with a machine lost after 135 s | 224 | 4 | 35 | 68 | 0 | 0.67 s | 0.53-6.3 |

Seed 0's tail was two periodic and one disordered quench on 4-8 workers, at 1.6-1.9x their predicted time. With seed 1, one quench
took 37 workers. The corrected memory of Floquet runs with cutoff lists rose threefold for a few seconds, which discarded
several. A member's own bytes per term are now extrapolated at most 25-fold. (Ignoring early rises in the leader instead gave
4 restarts for memory in `NightTest`, against its limit of 2.) And a small run that waited for memory suspended the run on 37 workers; a spread run is now evicted last.
Neither change has run in a real night.

## Second round

### What the traces show

In the seed 0 night of 153 s, the workers used about 300 of the 512 cores. Spread runs held 44 machines, on which they computed for
46-71% of the time. They were all predicted to take 71-81 s, and took 63-148 s.

For 62 orbit runs of two nights on one worker, the standard deviation of ln(measured / forecast time) is 0.32 with the pilots' own
timings, and 0.36 with the leader's pooled and calibrated ones. **Pooling is wrong for such runs**: a branch takes 130 ns in the open
quench and 260 ns in the OpenQASM family, and the pilots measure that. A run's processor time also rose with its
thread count to the power 0.11, which the cost model now has as 3% for each thread. Moves of terms counted as exchange or latency,
and raised an estimate from 130 to 171 s for a run that ended at 138 s. They are now left out.

A second night on one leader starts with the measured exchange costs (0.82 and 0.025 instead of 0.55 and 0.01). Its makespan was
160 s instead of 100 s, so runs on one worker were sized for up to 149 s, and ended last, after 212 s. Such runs now have the largest margin.

### The simulator

`NightTest` had still had the first costs, with a bound of 75 s. It now has the recorded work (a bound of 40 s), memory, growth
profiles and lists of cutoffs. A job's exchange cost varies by 1.8x either way, and timings and measured machine speeds by 1.3x.
With twice its default exchange cost for orbits, which is the recorded one, the scheduler took 154 s (122-189), as the real nights did.

### Attempts at the makespan

Means over 12 to 30 seeds with the recorded exchange cost. The standard error is 3-5 s.

| Attempt | Seconds | Against |
|---|---|---|
| The run that ends last evicts small runs in order to grow | 151, with 6 suspensions | 153 |
| Spread runs that will end early give up workers after 3% of their work | 154 | 155 |
| Twice the threads for runs on one worker; threads in proportion to their memory | 162; 163 | 158 |
| A margin of 1.6 / n^0.17 instead of 1.25 (kept) | 154 | 162 |
| A resize for a gain of 10% instead of 20% | 154 | 155 |
| Exchange priors at 0.6 and 1.6 times their value | 153, 156 | 154 |
| The spread runs' overhead counted at 1.35 and 1.55 instead of 1.15 | 154, 153 | 150 |
| The same with half the exchange cost | 117, 117 | 127 |

The cause is the spread runs. They already have about 53 of the 64 machines, and the night ends with whichever of them was
underestimated most. Its estimate is right after 20-30 s, when a move costs about what it saves. Halving the exchange cost of
orbits gains 34 s, and no scheduling rule more than 10.

Once the exchange overlapped with computing, three quenches of 1.5e9 terms on 8 machines gave 0.3-0.6 of the work for each doubling,
against times on one machine that were extrapolated. The prior for orbits is now 0.4, with which `NightTest` takes 115 s instead of 119 s.

With two members of the widest runs lost after 60 s, the night takes 1.15x as long (140 against 121 s; 1.0-1.32x by seed). Saves
every 10 s instead of 20 s gave 143 s.

With forecasts at 0.3x, a run moved "for memory" 5 s before its end, for 175 s. A run may now end in the 15% of the memory that is not
planned with (319 against 362 s).

### Two real nights

With bd0a20d, which had no pooling at all, seed 0 took 118 s, with 8 resizes, no suspension or restart for memory, and estimates of
0.83-1.81x. Seed 1 followed on the same leader, and was stopped after 170 s; 298 jobs had ended by 129 s and 299 by 131 s. No machine's
available memory fell below 7.1 GB. [full-night.md](full-night.md#release-030) has the nights after the following changes.

- **Removing pooling altogether was a wrong guess too.** Spread runs took 46-92 machine-seconds for 1e9 branches, unrelated to their
  pilots' 117-264 ns, and those with the lowest timings ended last. Runs of 400 core-seconds or more are pooled again. The simulator shows no gain.
- Seed 1's last job was a Floquet run that the engine slowed after a move. When it waited for memory it suspended a quench on 24
  workers, since those had the most free memory. A spread run is now evicted last for requests of several workers too.
- A trial's steps were calibrated in the unit of work, and that factor (1.26, 1.37) was then applied to the pilots' seconds. It is now reset.
- Runs on one worker ended 20 s before the spread runs, so the overhead is counted at 1.3. The prior without orbits is 0.65, from a
  speed-up of 1.9 on four machines.

### Size

Each rule was switched off by itself. These changed the night by less than the noise and no test's outcome, and are removed:
discarding a trial when its forecast arrives, counting workers by their capacity, taking fewer fast workers, evicting
a young spread run, a makespan for each user, deferring discards until the placement is ready, tolerating other runs for a tenth of a
spread run's time, a start-up cost for spreading, ranking workers differently for runs with several threads, and the wait between resizes.

They were a few lines each: the scheduler went from 2,416 to 2,340 lines, where the aim was 1,150. The rest is documented behavior
with a test: fair share and preemption, the memory order, claims and backfill, drains, stragglers, fixed worker counts, mixed
builds, identical runs, pilots and estimates.
