# Disk space of `make test`

## Problem

A CI run failed in `test-system-tsan` with "No space left on device". Its pytest directory was number 149, so the machine also
held the files of earlier development. Its free space at the start is unknown. `make test` now prints it.

The cause is not proven. I looked for a writer without a bound and for leaked processes, and found neither. The probable cause is a disk
that was nearly full at the start, so that the last system stage, which added its files to those of two others, exhausted it.

## Measurements

Peaks are from `du` every 3 s, in single runs.

| Part | Before | After |
|---|---|---|
| 1,280 system tests of the release build, 8 at a time: peak | 5.1 GB, without the files of finished tests | 3.4 GB |
| The same: left at the end | 2.5 GB, of which 21 tests had over 20 MB | Nothing |
| The same: processes that outlive their test and name its directory | 0 | Not measured |
| 19 cluster tests under ThreadSanitizer, 3 at a time: peak | Not measured | 1.2 GB |
| Python tests, 3 at a time: peak | Not measured | 1.2 GB |
| Three fault scripts with large results or a disk image: peak of one | Not measured | 0.56 GB |
| Packaging tests: peak | Not measured | 0.18 GB |
| `build` with all tests; with only the executable | 0.36 GB; 0.10 GB | Unchanged |
| `build-tsan` with only the executable | 0.53 GB | Unchanged |
| `.venv` | 1.6 GB | Unchanged |

The limit on core dumps was 0. Fault scripts already deleted their directories, and their PID namespaces end their processes.
The AddressSanitizer build, the sanitizers' test executables and the other fault scripts were not measured.

On 32 processors I estimate a peak of 20 GB, which is `MIN_FREE_GIB`: 6.8 for two system stages, 5 for eleven fault scripts, 6.5 for
the builds and 1.6 for `.venv`. ccache comes on top. **That misses the aim of 10 GB.**

## Changes

| Cause | Change |
|---|---|
| pytest kept the files of all tests of three sessions. Slurm tests, failed starts and copies left 64 to 250 MB each | Only failed tests keep their files |
| A cluster whose start failed kept its write-ahead logs, 128 MB for each member, so one shortage could cause the next | Its processes are stopped, and every cluster test's logs are removed |
| Each of 16 pytest workers has a shared cluster of 368 MB for its whole stage | Holes in its preallocated logs leave 49 MB |
| Programs left files in `/tmp` | The run has its own `TMPDIR`, which it deletes, or moves to `build/failed-tests` after a failure |
| A shortage showed after 24 minutes | `make test` checks `MIN_FREE_GIB` first |

The registry of ports is a link to the user's. With a private one, another cluster could take the ports of a stopped test cluster.

**Rejected:** holes in the logs of every cluster, which I estimate to save 10 GB. Tests that inject faults should run on the files
that etcd creates, and those of full disks depend on the preallocation.
