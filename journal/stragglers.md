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

## 1,000 workers on one machine

The first run never got past layer 5: 35,000 TLS handshakes in as many threads starved etcd and the leader (6 elections,
1,008 evictions). Nice values alone cannot help, since Linux shares processor time among sessions first, and each daemon
had its own. Four changes were made together and not measured separately: workers share one session when they far outnumber
the processors, compute threads run at nice +5, loopback connections open one at a time, and the link timeout grows with
the member count.
