# Installation on other systems

## The portable wheel

Debian 12's libraries need glibc 2.36, and its static ones refer to the same symbols, so the wheel is built with
conda-forge's GCC 14, libraries and glibc 2.28 sysroot. conda-forge has no PEGTL, whose headers come from Debian.

| Failure | Fix |
|---|---|
| The solver chose spdlog 1.10, whose bundled fmt collides with fmt 12 | Require spdlog 1.15 |
| fmt 11 moved `fmt::join`, and fmt 12 removed `fmt::localtime` | A forced include for those versions; `localtime_r` |
| `std::bit_width` returns `int` from GCC 13 on | An explicit type for `std::max` |
| `posix_spawn_file_actions_addclosefrom_np` needs glibc 2.34 | One close action for each descriptor |
| The search path and OpenSSL's configuration path name the build directory | `patchelf`; the binary sets `OPENSSL_CONF` |

etcd is not bundled: conda-forge's is 3.4.16, and a wheel would hide its age.

| System | Tried | Outcome |
|---|---|---|
| A root of conda-forge's glibc 2.28 sysroot, Python 3.10 and etcd 3.4.16, as an ordinary user | The wheel: `run`, Python, `cluster up` and a job | Works; local and cluster values are equal |
| Debian 13 from `debootstrap` (GCC 14, fmt 10, Boost 1.83) | `make run` | Works |
| etcd 3.3 | `cluster up` | Refused with the remedy |
| etcd 3.4.16 and 3.5.30 | The control plane, deployment and etcd storage tests | Pass, but 3.5.30 [changes the leader](etcd-damage.md#slow-syncs) when its disks turn slow |
| Ubuntu, Rocky Linux, etcd 3.6 and 3.7 | Not available | |

`make test` does not build this wheel, since that is one more whole build with another compiler.

## Slurm

The nodes of the next allocation differ, and an etcd cluster's member list holds their addresses. A single member never
uses its own, and the script's node is a single point of failure anyway, so the script runs one member on the shared disk.
Machines are named by index, so workers find their files.

With Debian 13's Slurm, two `slurmd` in network namespaces and a limit of two minutes, a job on two workers was requeued six
times and ended with the points of a local run. The short job's result was written in the first allocation. Without cgroups
Slurm left each allocation's `submit` running, so the script now ends it.

## `ulimit -v`

Each size class of the term store mapped a segment of 2^24 slots at once, and each thread an arena of 64 MiB. Under limits
of 200 MB and 400 MB, 0.2.0 refused the first term; under 1 GB it could not start 24 threads. Under a limit, segments now
grow by an eighth of their class, and arenas and default threads are capped. A job of 2.1 million terms and 87 MB succeeded
under 200 MB. Growing one mapping in place was rejected, since nothing reserves the addresses after it.

## NUMA

The only machine at hand has one node, so nothing was timed. Binding is by processor affinity, which Linux's default
memory policy follows. `cluster up` binds workers that divide evenly, which changes nothing else. One worker for each node
of a real machine adds messages and names to drain, so it is off by default.
