# Taking page faults in advance

## Problem

Virtual machines report free pages to their hosts after 2 s. On the development machine, touching 1 GiB of such pages took 2.24 to 2.35 s, and 0.06 s
if the guest had just freed them. On 16 machines it is 0.7 to 2.5 s. A member of the main job grows by 2 to 3 GB, and each fault delays all members.
[The page pool](page-pool.md) covers only the mapped arrays of a term budget.

## Options

| Option | Why not, or why |
|---|---|
| A page pool for the layer rule | Its lists and messages are on the heap, and its threads allocate within tasks |
| Touching memory and freeing it at once | The host takes it back within 2 s |
| **Holding touched pages, and freeing them just before each allocation** | The guest allocates the most recently freed pages first, so it serves every allocator and engine |

`PageReserve` keeps the resident size at the expected peak. `check_resident_memory` already sees each charged MiB and reads the resident size, so it frees
the excess. One thread for every four of the run refills the reserve at nice 19, also with the pages that the run frees. `SCHED_IDLE` was not used: the kernel
would wake the stepping thread on a processor that is inside a fault of 4 ms.

It applies to spread runs that expect to grow by 128 MiB, within their reservation, half of the worker's memory and 512 MiB for each thread. `run` has no
forecast and no idle processors.

## Measurement

`hubbard` at 5e-6 with the layer rule, 3 workers of one thread on 3 cores, alternately. The machine was loaded, and other processes took and freed pages too.

| | System seconds of the stepping threads | Of the reserve's threads | Resident peak of a worker, MB | Seconds |
|---|---|---|---|---|
| 0.7.0 | 2.29, 2.23 | | 401-447 | 28.5, 31.5 |
| Reserve of the whole estimated peak | 1.69, 1.29 | 2.15, 1.44 | 516-565 | 30.7, 28.1 |

The system time includes sockets and yields. The estimate has a margin, which raised the resident peak by a quarter, so the reserve now covers 80% of it. One later
run, with other changes to the engine, then had peaks of 433 to 488 MB, and 1.70 and 0.43 system seconds.
The wall times do not resolve the gain. **It is not measured on separate machines.**
