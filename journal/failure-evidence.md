# Detecting failures by evidence

## Problem

A job advanced again 2 to 11 s after the loss of a worker, and 9 to 18 s after that of the leader's machine. The second figure was a
sum of timeouts: etcd's election, the lease that a new Raft leader extends by 2.5 s, and 4.5 s in which the new leader waits for
the worker on the lost machine. Shorter timeouts would evict healthy processes on loaded machines and slow disks.

## Decision

A peer's kernel answers a TCP handshake, and acknowledges data, whatever its processes do. `net/port_probe.h` uses only that.

| Evidence | Reaction | Timeout that it replaces |
|---|---|---|
| A member has been silent for 1.5 s, and its data port is closed | It is evicted | 3 s |
| The leader's port is closed, and its lease has missed renewals | A follower revokes the lease | 4 s, or 6.5 s after etcd's election |
| The leader's machine does not respond, and its lease is unrenewed 1.5 s after etcd's election | The same | 6.5 s |
| A worker's port is closed or does not respond, and most others have come from the previous leader | The new leader stops waiting for it | 4.5 s |
| A follower cannot connect to the leader | It says so by a lease; bug 483 | none |
| No peer acknowledges a large packet | The supervisor stops its coordinator and etcd member; bug 398 | none |

## Measurements

`benchmarks/recovery_times.py` runs a job on five machines with their own network namespaces, on three cores of a loaded virtual
machine, beside three small jobs a second. The binaries alternated, with three or four runs each. The values are seconds.

| Fault | Until the job advances: 0.6.0 | Now | Longest wait of a small job: 0.6.0 | Now |
|---|---|---|---|---|
| Worker's machine killed | 3.4 | 1.8-2.5 | 2.9 | 1.3 |
| Worker paused | 3.4-3.8 | 3.1-3.7 | 0.2 | 2.7 |
| Worker's machine cut off | 3.4-4.2 | 3.4 | 0.2 | 2.9 |
| Only its data port cut off | 8.8-9.9 | 9.0-9.1 | 0.3 | 0.1 |
| Leader's machine killed | 9.4-11.3 | 1.7-3.9 | 10.3 | 3.1 |
| The same, with etcd's Raft leader | 15.4-18.1 | 3.8-5.1 | 17.7 | 4.8 |
| Leader's machine cut off | 9.8-10.8 | 7.1-9.6 | 10.2 | 9.3 |
| The same, with etcd's Raft leader | 15.4-18.9 | 8.5-10.1 | 18.9 | 9.9 |

A killed machine's kernel still refuses connections. A power loss is like a cut.

The targets of 5 s for a worker and 6 s for the leader's machine are missed for the cut data port and the cut leader. The waits of
almost 3 s each occurred in one run, presumably for a small job on the faulty worker. The reactions were not measured separately.

## Not built

- **A paused worker or leader** gives no evidence, and keeps its timeout.
- **A cut data port** still takes the link timeout of 6 s. The leader could probe the members of a slow step, but its own link to
  their data ports may be the faulty one, and that must interrupt no run.
- **Revoking the lease of every unreachable leader.** One that still reaches etcd would answer reads from outdated state.
- **Bug 474.** A process that waits for the worker's exit could read the counters of OOM kills at once. That narrows the window to
  about a second, which the supervisor's restart nearly has already, and names no process either.
