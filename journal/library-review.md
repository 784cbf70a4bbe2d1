# Review of the code against its libraries

A model that wrote none of the code read the coordinator's storage and recovery paths, the API, protocol, launcher,
storage, net and worker components, the engine's support and term index, the JSON and OpenQASM readers and the Python
converters, and compared what they assume with etcd 3.4.23, OpenSSL 3, cpp-httplib 0.11.4 and Qiskit 2.1.0 to 2.6.3.
It did not read the engine's kernels and rounds, the compiler, the partitioner or the scheduler's planners.

"Run" is an experiment on a local cluster or interpreter. "Read" means that the code was compared with the reviewer's
knowledge of the interface and no document was opened or experiment made, which is weaker evidence.

## Mismatches

| Assumption | Evidence | Outcome |
|---|---|---|
| A promotion that etcd has confirmed survives a crash | Run: restart one member, kill all, erase another disk. The two intact members elected no leader in 120 s | Fixed: one more log entry after the promotion. `test_promotion_survives_crash_of_idle_cluster` fails without it |
| etcd ignores the environment | Run: with `HTTPS_PROXY` and the default `0.0.0.0`, the gateway sent `CONNECT` to a mock proxy and answered 503. With `ETCD_NAME`, etcd exited. etcd pull request 4830 | Fixed: daemons inherit neither kind of variable; tested |
| `member/list` is current | etcd issue 15243: linearizable listings came with 3.5. Not reproduced | Fixed: a linearizable read precedes the listing that decides a promotion |
| `--force-new-cluster` keeps all that the survivor's disk holds | Run: with all three killed right after a write, two of three survivors discarded that write | Documented. It takes a crash of all three and the loss of two disks, and a cure would add a sync to every write |
| A lease lasts until its deadline | etcd issue 15247: a stalled leader revokes live leases. Run: pausing each member for 6 s did not trigger it | Comment corrected. Writes are fenced by the leader key, so they do not depend on it |
| A bad copy shows as a checksum mismatch | Read: a bad sector gives `EIO`, which left the copy counted for good and ended the scrub | Fixed: it counts as absent and is retried; tested |
| A file with another header is corrupt | Read: after a downgrade, the scrub would delete files of a later version | Fixed: they are kept; tested |
| A new directory is durable | Read: POSIX needs a sync of its parent, which the launcher omitted | Fixed; not tested with a power loss |
| `SSL_get_error` describes the last call | Its manual page: the thread's error queue must be empty before the call. No path to a stale entry was found | Fixed |
| A server needs no Server Name Indication | Read: a reverse proxy selects its certificate by it | Fixed; not tested with a proxy |
| `cluster.json` rejects unknown fields, like other input | Read: it ignored them | Fixed; tested |
| Every result is finite | Run: `1e100 I + 1e-300 Z` gave the value `null`, and did not finish on a cluster | Fixed: invalid input; tested. Such a `null` invalidated the whole heartbeat, so reports are now checked too |
| `UnitaryGate.definition` is exact on three qubits | Run: expectation values were off by up to 3e-6 (Qiskit 2.1.0) and 1.5e-7 (2.6.3) | Fixed: own Shannon decomposition, tested to 1e-11 |
| Qiskit 2.1 is sufficient | Run: up to 2.3.1, a loop variable is listed in `circuit.parameters`, and `for` loops were refused | Requires 2.4 |
| `jordan_wigner` keeps every term | Run: a coefficient of 1e-9 gave an empty operator | Fixed: the threshold is 1e-14 instead of 1e-8; tested |
| Memory without `MADV_HUGEPAGE` has small pages | Read: not with `transparent_hugepage=always`, which this machine does not use | Fixed with `MADV_NOHUGEPAGE`; not run with that setting |
| Packages need no licence texts | They bundle 15 shared libraries (wheel) and compile in several more | Fixed: taken from Debian's copyright files; tested |

The first and fourth rows have one cause. etcd syncs its commit index only together with the next log entry, and on an
idle cluster there is none. The first sign was a restart that took 13 s instead of 1 s.

## Assumptions that hold

| Subject | What was checked | Evidence |
|---|---|---|
| etcd requests | 128 operations and 1.5 MB pass; 129 and 1.6 MB are rejected. A batch has at most 122 operations and about 1 MiB | Run |
| etcd responses | An 8 MB range passes the gateway. The keep-alive of an unknown lease has status 200 and no `TTL` | Run |
| etcd rejoin | After a snapshot (12,800 writes) and a second log segment, each member rejoins as a learner | Run |
| Forced new cluster | It works with learners in the log (etcd issue 12285, fixed in 3.4 by pull request 12299) | Run |
| Ambiguous writes | A retried transaction is recognized by its id; a key appears once in it | Read |
| Paging, compaction, quota | Pages need no common revision, since the leader is the only writer. Compaction frees pages for reuse, so no defragmentation is needed | Read |
| cpp-httplib | It serves only the etcd status. That port and etcd's client port refuse a client without a certificate | Run |
| Asio, Beast, OpenSSL | Host name verification, body limits, retries of partial writes, `SIGPIPE` | Read |
| Checkpoint files | Sync, rename, directory sync; a failed sync abandons the file; short writes; `ENOSPC` | Read |
| zstd, xxHash | Error values of the content size are handled; records are far below the limit; XXH3 is stable from 0.8 | Read |
| simdjson, nlohmann-json | Padding, depth, saturated array sizes, replacement of invalid UTF-8 | Read |
| Extreme numbers | A zero observable, an emptied operator, and coefficients of 1e-200 and 1e-320 finish locally and on two workers | Run |
| CLI11 | Negative values of unsigned options are rejected | Run |
| cgroups, `madvise` | Both cgroup versions with their ancestors; `max` and -1; hints whose errors may be ignored | Read |
| `ThreadPool`, `TermIndex`, `MemoryBudget` | No lost wakeup, and no claim that outlives its task | Read |
| OpenQASM 2, PEGTL | 12 expressions (precedence, associativity, number forms), broadcasting and `cu3` agree with Qiskit to 1e-15 | Run |
| Qiskit angles | 3,000 random linear expressions convert correctly; `sign`, `abs`, products and powers are refused | Run |
| Qiskit gates, `EstimatorV2` | 18 unusual operations agree with `Statevector`; empty, broadcast and mapping PUBs, and precision | Run |
| Declared minimum versions | The Python tests but the web page's pass with Qiskit 2.4.0, NumPy 1.24.0, pandas 1.5.0, Matplotlib 3.6.0 and OpenFermion 1.7.0, on Python 3.11, given a substitute for the tests' `assert_allclose(strict=True)` | Run |
| Python 3.10 | The same tests pass with the newest packages for it | Run |

## Left as it is

- etcd 3.4 allows one learner at a time. With five members, one that dies while joining blocks other returning members
  until it returns or is replaced.
- CLI11 reads an integer with a leading zero as octal.
- No etcd later than 3.4 was run.

## The changes after ceb99fb

A second model that wrote none of them read the diff of the waves and their codec, the stripes, the factor codes, the
mapped regions, the direct writes, the balancer, the planners and the adoption.

| Assumption | Evidence | Outcome |
|---|---|---|
| All workers have the same busy times, so they can decide on a move without a message | Run: after a resize the joining worker had zeros. If another one had left, the two could choose different actions, which ends the attempt or stalls it. That outcome depends on timing and was not reproduced | Fixed; the equality is tested |
| A run that has claimed whole workers is alone on them | Run on model workers: pilots were ordered there, and their memory could turn into a refusal | Fixed; tested |
| `SO_RCVBUF` grants up to 16 MiB | Read: Linux caps it at `net.core.rmem_max`, 208 KiB by default, and stops tuning the window | Fixed; not tested on a long round trip |
| A file system without `O_DIRECT` still gets the bytes | Run: `BlockWriterTest` on ramfs; a restore from tmpfs; a job that finished while one disk of 30 MB was full | Holds |
| A stripe connection is never read by its sender, and `poll` sees all unread bytes | Read: session tickets and OpenSSL's read-ahead are off, and each frame starts a TLS record | Holds |
| OpenQASM 3 cannot rebind a global name | Run with qiskit-qasm3-import 0.6.0: a second alias, register, gate or input of one name is an error | Holds |
| Job ids start with a lowercase hexadecimal digit | Read: they are a prefix of a SHA-256 digest | Holds |
| Records and messages with new fields can stay at version 1 | Run: every daemon of a ceb99fb cluster was replaced in turn under two jobs | Holds; the rule is in docs/formats.md |

`points` was compared with that of ceb99fb on seeded jobs with 9 to 2,100 qubits, Hubbard models, gradients, noise, weight
limits, Clifford gates and up to three states. None differed. The first two rows were repeated at bbc565f.

| Setting | Jobs |
|---|---|
| `run` on one or two threads, with the three instruction sets in turn | 292 |
| 2, 3 or 5 workers, some with 7 or 64 partitions and with checkpoints | 107 |
| 2 or 3 workers of 130 MiB under the thread sanitizer, which reported nothing | 7 |
| The upgrade above, and then random drains and kills: 54 resizes and 5 restoring members | 4 |

The smallest `--memory` with which five of these jobs finish, 45 to 83 MiB, was the same for both builds. On model workers,
every job finished under 3,000 seeds of `FinishesEveryJobUnderRandomFaults` and 1,000 of `RandomScheduleTest`.
