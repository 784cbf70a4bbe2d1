# Bounded memory and stalls

An audit of 0.2.0 found valid jobs that killed coordinators and workers, and faults under which a job stayed `running`.
Figures below are from one run each of an -O1 build on a shared, heavily loaded 32-core machine. Sizes are reliable, times
are not.

## Parsing and compiling

A 13 KB job (400 layers, a million repetitions) took a 512 MiB worker past 2 GiB, because the program was charged after it
was built, from a hand-written estimate.

| Option | Verdict |
|---|---|
| Estimate the size from the text | Each new feature of the parser or compiler needs a new formula, and a miss kills the worker |
| Checks inside the parser and compiler | Dozens of sites, with the same weakness |
| A child process with RLIMIT_AS | Needs a serialized Job and Program |
| Replace operator new, and charge one thread's allocations in a scope | Chosen: exact, and independent of what is built |

The catch is a destructor that allocates, as nlohmann::json's does, so metered code must hold no JSON tree. The job reader
uses simdjson. The meter counts capacity, not touched pages: that job is now refused at 207 MiB resident, when its
vector of steps would double to 604 MB.

## Memory that no budget counts

Peak resident MiB of workers with `--memory 200MiB`, over four refused jobs in turn (long strings, two with amplitude
damping, dense gates on 1,000 qubits):

| Change | Peak after each job | Idle at the end |
|---|---|---|
| 0.2.0 | 200, 275, 395, 669 | 329 |
| Fewer arenas, fixed trim and mmap thresholds, resident check at each reservation | 160, 178, 178, 238 | 27 |
| Also a resident check in operator new, during steps | 158, 189, 189, 192 | 26 |

Most of the excess was the allocator's: malloc_trim leaves the top of each thread's arena, and glibc raises the trim
threshold to 64 MiB by itself. The thresholds are now a share of `--memory`, so a large worker keeps glibc's maxima. I had
expected the check at reservations to be enough, but a step with long keys grows the heap for a long time without
reserving anything. A monitor thread was rejected: it races with releases and would refuse jobs by mistake.

## Results

The leader held every outcome, built the document as a JSON tree (about 700 bytes for a step of 56), and received results
in heartbeats.

| Option | Verdict |
|---|---|
| Upload results on their own HTTP route | Needs another worker thread, and admission control when thousands of runs end together |
| The worker writes a file and the leader pulls it | Chosen: the leader sets the pace, and files already have checksums, inventory and deletion |
| Make each such file a batch | Up to 87,000 references in one job record |
| Store the document as a list of blobs | An older leader would drop the list and delete the parts |
| Generate the document once for each copy | Chosen: a coordinator has no disk. It doubles the time for documents above 16 MiB |

| Job | 0.2.0 | Now |
|---|---|---|
| 5,000 points of 1,000 repetitions | coordinators killed at 4 GiB (the audit) | succeeds; coordinator peak 89 MiB |
| One run of a million repetitions | healthy workers evicted (the audit) | no eviction; coordinator 168 MiB, worker 259 MiB |

A test then showed that a progress stream broke whenever the job saved a batch meanwhile, since the result files that it
was reading were deleted. Readers now pin them.

## Refused jobs

Either all points after the first refused one are blank, or all are completed. `paulimesh run` completes them, and the
coarse cutoffs of a refused convergence job are useful, so the cluster does too. Refused outcomes therefore go into
batches, marked with the revision.

## Stalls

A stalled run keeps retrying and is only reported as paused, so it needs no second mechanism to resume. Isolating every
worker whose disk rejects a final operator would let one oversized operator empty the cluster; a worker is isolated only
if its disk is much fuller than most. The probe for a hung disk removes a file that does not exist, which blocks on a
frozen file system and costs no write.

## Control traffic of wide attempts

For 1,000 members restoring 1,001 files (PlanPackerTest with those sizes, equal shares):

| | Orders | Registrations with a new leader |
|---|---|---|
| Whole plans | 346 MB, copied under the leader's lock | 346 MB |
| Packed members, own slices, abbreviations | 5.4 MB, built outside the lock | 1.1 MB |

Registrations are now linear. Orders keep a quadratic term of about 4 bytes for each pair, since every member needs every
address. Broadcasting the list over the data plane would remove it, but needs a second bootstrap of connections.
