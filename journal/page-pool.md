# Keeping the pages of a spread budget

**Problem.** A window of a budget frees and allocates nearly all of its arrays. On 64 virtual machines of 8 cores, some machine stalled in the kernel in
most windows, and all others waited. These are seconds in the first four and a half windows of 6.4e8 terms, summed over the steps:

| Phase | System time: mean | Of each step's highest | Computing: median machine | Slowest |
|---|---|---|---|---|
| indexing | 2.4 | 18.0 | 0.5 | 11.6 |
| selection | 9.3 | 42.3 | 7.0 | 37.8 |
| linking | 7.3 | 26.8 | 10.3 | 25.1 |
| matrix | 5.2 | 15.3 | 2.4 | 7.8 |

One machine took 3.7 s, with no user time, to index about 30,000 terms. So the stalls do not follow the bytes. Those machines
[return free pages to their hosts](budget-workers.md#answers). I assume that page faults or unmapping cause the stalls; the logs cannot prove it.

| Option | Why not, or why |
|---|---|
| Reusing mappings of equal sizes | Sizes change in each window |
| Moving pages with `mremap` | A system call and an interrupt of all cores for each piece |
| **One region with a first-fit list, zeroed by the run's threads** | No system call. A background thread touches 200 bytes for each term while the first windows are small |
| Charging the pages as a cache | The allocator's own free heaps are not charged either, and the check of the resident size releases both |

glibc also unmapped the empty heaps of its arenas. It keeps them while a pool exists, if the limit is at least 1 GiB for each arena.

A pool is used from 2^18 terms on each of several workers, if four times their memory is free. `run` has none.

## Measurement

Three local workers, 4.2e6 terms, 48 steps; one pair of runs at the same time, with equal `points`.

| | Page faults | System seconds | Peak resident MB of a worker |
|---|---|---|---|
| Without a pool | 310,000 | 6.0 | 525 |
| With one | 138,000 | 4.1 | 557 |

In another run, a worker took 16 faults in the 14 s after its operator had grown. **The gain on separate machines is not measured.**
The heaps' first growth still faults.
