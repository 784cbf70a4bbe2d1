# Data plane

## Problem

A job makes 5,000 to 10,000 all-to-all exchanges. Most messages are small (about 1 KB per peer for `hubbard` on 16
workers at a few million terms), and a few have megabytes. So the cost per exchange matters more than bandwidth.

## Design

The attempt's own thread reads and writes non-blocking sockets. Only the rest of a message that does not fit the socket
buffer goes to a background thread; without that thread, a worker that has received everything starts to compute while
its peer still waits for the end of its message.

Asio was the first plan. Its TLS stream is asynchronous, so the attempt's thread and the background writer would have to
hand one `io_context` back and forth. Sockets, `poll` and OpenSSL directly are about 150 lines. Asio was not measured.

A connection belongs to one epoch. A new epoch then needs no draining, and a stale frame cannot reach it.

## Measurements

Four ranks as threads over loopback, microseconds per all-to-all exchange, three alternating runs. The 32-core machine
had a load of 18-29, so only large differences count.

| Variant | Plain, 0 B | Plain, 2 MiB | TLS, 0 B | TLS, 2 MiB |
|---|---|---|---|---|
| `poll` at once | 125, 78, 86 | 12606, 7677, 6320 | 188, 84, 114 | 17696, 14847, 16487 |
| + TLS read-ahead and `TCP_CORK` | 113, 88, 124 | 14579, 6940, 9663 | 192, 73, 201 | 15814, 17864, 24223 |
| + spinning with `sched_yield` for 200 us | 47, 38, 72 | 6832, 8371, 12549 | 50, 46, 113 | 15329, 15550, 24088 |
| + 64 MB `malloc` trim threshold | 30, 39, 71 | 5585, 7612, 8605 | 36, 47, 105 | 14079, 14971, 15388 |

- Read-ahead and corking gained nothing measurable and were dropped.
- A higher trim threshold may gain 10-30% on large messages, but that memory is outside the budget. Dropped.
- Spinning halves the time of an empty exchange. At a load of 50, though, a 16-worker job took 7.5, 3.7 and 2.7 s with it
  and 6.8, 3.0 and 2.3 s without. So a yield that takes over 200 us turns spinning off for 100 ms.
- One thread moves about 0.4 GB/s in each direction under TLS and 1 GB/s without. That exceeds the 0.3-1.7 Gbit/s of the
  test machines, but not a 25 Gbit/s link. Several threads per worker for large messages are untried.

Connections were first opened one after the other. On 64 machines a resize, which opens two sets, took 4 s. Each
handshake now has its own short-lived thread.

## Detecting a broken link

`TCP_USER_TIMEOUT` also expires on a closed receive window, and a worker may compute for minutes without reading. TCP
keepalive does nothing while data is unacknowledged. So a waiting worker probes its peer's listener over a new connection.
The reply counts the frames that the peer has sent, which also exposes a connection that is dead while new ones work.
Timeouts count intervals and not clock time, so a worker that was paused does not blame its peers when it wakes.
