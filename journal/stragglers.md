# Stragglers

## Problem

Workers advance in lock-step, so the slowest one sets the pace. With one of 4 workers stopped for 80% of the time and no
reaction, a small job took 6.3 times as long.

## Design

Rank 0 sees each member's cost after every step, and the members act on its decision at the next boundary. The leader
only evicts. For a while both had a controller for the shares; the leader's, which saw samples in heartbeats, was removed.

A smaller share does not help enough: a stalling machine or a slow link delays every exchange, whatever it carries. So a
slow member whose remaining share is under 5% of the job is reported for eviction.

## What went wrong

1. **Rank 0 was evicted on a healthy but loaded machine**, and then its successor. The first guess was that it owned the
   terms that branch most; per-worker branch counts were even (0.8-1.4 of the mean). The cause was time inside `send`: a
   receiver that wakes up preempts the sender, and rank 0 sends every broadcast. It was 2-4 times as busy as the others
   with that time counted, and equal without it.
2. **Two of 64 healthy machines were evicted.** A step took 1.18 s, of which the median member was busy for 0.04 s and the
   slowest for 0.11 s: a large ratio and no effect. Each eviction cost 4 s. Now the excess must be 20% of the wall time in
   four consecutive windows, and must have summed to more than the last move of terms took. The reference is the upper
   quartile, not the median.
3. **The time from a message's first byte to its last showed nothing** for a worker limited to 50 Mbit/s (at most 2 ms per
   step), because messages are mostly one packet. Frames now carry the sender's clock, and the receiver counts its wait
   beyond the fastest recent message. A constant extra latency is not detected this way.
4. **A worker with a slow network only lost part of its share** while eviction required a speed under a third, and the job
   took 1.58 and 1.66 times as long (`hubbard`, 16 workers, 50 Mbit/s). That condition was removed; a
   smaller job (cutoff 2e-5) then took 1.26-1.30 times as long. The full job was not run again.

A worker at a fifth of its CPU speed is evicted at layer 90-105, after the operator has passed the minimum size for
balancing and the delay has exceeded the cost of a move. The steps before that cost 2-4 s, which is 1.02-1.06 times for a
32 s job (third run lost to the harness's timeout) and 1.47-1.55 times for a 9 s one. The two were measured on different
commits, before and after the compute threads got nice +5.

## 16 separate machines

Machines of 2 cores, cutoff 6e-6. Undisturbed runs took 59 to 95 s, depending on what else their hosts ran, so each ratio
is to the undisturbed run of its round. Without any reaction, a worker that ran a fifth of the time gave 1.94 and 1.92, and
one at 185 Mbit/s 0.91 and 1.10.

| Attempt | CPU | 185 Mbit/s | 50 Mbit/s | Undisturbed runs |
|---|---|---|---|---|
| 1. Evict under 30% speed or for a slow link, after 0.02 s of delay for each member; old exchange | 0.99, 1.08, 1.09 | 0.97, 1.33, 1.04 | | No moves in 3 |
| 2. The same, with a plan after a large trim | 1.12, 1.40 | 1.02 | | **One eviction** in 2 |
| 3. New exchange; 0.1 s for each member; speed against the median; 40% of the thresholds the second time | 0.85, 1.43, 1.32 | 0.77, 1.15, 1.16 | 1.06, 1.36, 1.25 | One share change in 3 |
| 4. Evict under 40%; trims of at most 3% | 1.08, 1.54, 1.03 | | | Two in 3 |
| 5. Evict under 45% | 1.20, 1.35, 1.26 | 1.03, 1.12, 1.12 | 1.18, 1.75, 1.28 | One in 3 |

- The eviction in attempt 2 rested on 1.3 s of steps, and an eviction takes 1-3 s here and 4-7 s on 64 machines. The higher
  minimum ended such evictions, and delays the right ones by about 25 layers.
- A worker that runs a fifth of the time measures 31-43%, since it gets both cores while it runs and the others share
  theirs with the tunnel. Each miss of attempts 2 to 4 was a run in which it kept a smaller share at first, and went on
  delaying every exchange.
- Machines that were slow by themselves measured 42-55%. So the limit of 45% is fitted to these machines and does not
  separate the two kinds; an eviction near it may gain nothing. Untried: measuring how late a sleeping thread wakes up,
  which would tell a stalling machine from a slow one, and before the operator is large.
- In attempt 1, the eviction at 185 Mbit/s did not pay (1.33, against 0.97 and 1.04 without one). With the new exchange that
  link causes no reaction. At 50 Mbit/s an eviction pays: without it the job was at layer 255 after 108 s.

## 1,000 workers on one machine

The first run never got past layer 5: 35,000 TLS handshakes in as many threads starved etcd and the leader (6 elections,
1,008 evictions). Nice values alone cannot help, since Linux shares processor time among sessions first, and each daemon
had its own. Four changes were made together and not measured separately: workers share one session when they far outnumber
the processors, compute threads run at nice +5, loopback connections open one at a time, and the link timeout grows with
the member count.

Before the exchange among neighbors (a8bef67), 8 steps with a kill took 78 s on 32 idle cores. With it, a small job on 200
workers took 141-173 processor seconds instead of 87-88. Finding the neighbors scanned all 65,536 labels for each gate
after each plan, which was 31% of the time; scanning only a worker's own labels gave 98-103 s.
