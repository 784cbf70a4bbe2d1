# What a spread run loses outside its engine

The local figures are from 3 cores of a loaded machine. Nothing here was measured on separate machines.

## Start and end

My guess was that handshakes, heartbeats and freeing memory take the second that the logged steps lack. They do not. With every step logged, `hubbard` at 7e-6 on
3 workers ended its first step 70 ms after `submit` started, and the client had the result 26 ms after the last step. The rest is the steps under 0.1 s, which
are not logged. Nothing was changed there.

## Collectives

`sum_words` and `maximize_words` were a reduction and a broadcast: two latencies up to 17 members, and four beyond. Up to 32 members and 512 words, each member now
sends to all others, as rank 0 already did. On one machine a message takes microseconds, so the gain is only counted: one latency for each sum.

The step agreement keeps its two hops. Rank 0 decides with the statuses of that step, and one hop would save 80 latencies, or about 0.2 s.

## Wake-ups of the I/O threads

Since 6.12, Linux lets a thread ask for a short time slice, with which it preempts busy threads. Two TLS communicators exchanged messages while three threads computed on 3 cores.

| Slice of the stripe threads | 60 kB, mean ms | 300 kB | 2 MB |
|---|---|---|---|
| 2.8 ms (default) | 1.01 | 2.34 | 5.86 |
| 1 ms | 0.97 | 2.35 | 5.45 |
| 0.3 ms | 1.31 | 2.10 | 5.19 |
| 0.1 ms | 0.99 | 2.26 | 4.77 |

One run each, and little beyond the noise, so it was removed.

## Copies and restores

One connection carries 40 to 70 MB/s of a link's 200, which explains copies at a third of the link's rate. A file of 256 MiB or more is now copied in ranges of 8 MiB on
three connections, and appended in order. The requests are those of 0.7.0. A restore divides a file that it downloads whole in the same way.

With a mock server that sends 1 MiB in 20 ms on each connection and answers after 15 ms, a download rose from 49 and 50 MB/s to 130 and 129. A copy holds up to 27 MB
more, and competes more with the steps for a shorter time; see [the earlier comparison](checkpoint-cost.md#yielding-to-the-exchange).

## Scheduling

| Observation | Change |
|---|---|
| The only job on 3 workers was shrunk to one, to free workers that nobody needed, after a slow step had raised its cost of spreading | A run is shrunk only if there is another |
| The model charged the layer rule the latency of single gates: 16 s on 16 workers, where 1,300 exchanges take about 3 s | The layer rule has its own priors and calibration |
| After a power loss the new leader has no forecast, so it restarted a spread run on one worker | It takes a member for each term file. While some are missing, it waits for half the time of their download, at most 10 s after the first registration |
| Workers of one machine got unequal shares from their measured speeds | Their shares follow their threads |
| Three evictions on 64 machines took 40 to 60 s each. There every share is below the threshold of 5%, so any speed under 45% was evicted | An eviction that costs over 4 s and a tenth of the remaining time requires that the member still lags with its smaller share |
| The expected cost of a move omitted the rebuilt caches | Under a cutoff it includes 1.5 steps |

The simulated cluster tests the second and third, and a unit test the fifth. Their gains in seconds are not measured.

A job without `resources.workers` still pays for its first resize: the joining workers waited 1.4 s at layer 140 of `hubbard` at 7e-6, five steps before the layer rule began.
