# Review of the design

## Method

A model that had written none of the code reviewed about 52,000 lines, starting at f9ae82b. Scripts listed the includes
between components, all function and type names, names with no use, repeated runs of six lines, and the links of the
manual. The manual, the journal and the comments of the cluster components were read in full, and the code in samples:
the commands, the launcher, the Python client and parts of the coordinator, the worker and the API. The kernels were not
read.

## Faults found and fixed

| Finding | Fix |
|---|---|
| The coordinator and the engine each defined `paulimesh::RunState`, and the coordinator and the worker each `Attempt`. No file includes both, so everything compiled. The binary had one `~RunState`, the coordinator's, and the engine called it on its own layout when `Propagation`'s constructor or `decode_run_state` threw. No crash was observed | The coordinator's types are renamed |
| `storage` and `protocol` included each other | `FileReference` is in `protocol` |
| A batch of finished runs had a version that no reader checked | It is checked like every other record |
| Three accessors had no caller | Removed |
| Two pages listed the components, in different orders | One table |
| Everyday words in names: `verdict`, `has_news`, `give_thread`, `blocker` | Renamed |

`tests/repository` now checks the first two and the links. Both checks failed before the fixes.

## Left as it is

- No run of six lines is repeated word for word. The 51 pairs of equal shape are lists of constants, fields and options.
- Python's `run`, `submit`, `status`, `result` and `cancel` have no noun. They are the public interface, and follow
  `concurrent.futures` and Qiskit.
- The data plane uses sockets and OpenSSL directly (data-plane.md). `parse_byte_size` stays, since CLI11's size parser
  takes no fractions such as `1.5G`.
- zstd is called from two places: blobs have a checksum and no size limit, and records have the reverse.
- `InvalidInput` is declared in `circuit/job.h`, so the HTTP code includes that header for one exception type.
- Several benchmark scripts each start and stop their own cluster, in a few lines.

## Fixtures of the stored formats

etcd's own directory has 128 MB, contains ports and belongs to another program, so a fixture holds its keys and values.
Killing a running job would leave a checkpoint at a random layer. A capacity refusal leaves one at a fixed layer, and
resuming it while all workers are down makes it an active job.

The tests pass with the baseline kernels and under both sanitizers, and two of the three fail when the state files'
version byte is changed. A fixture that was recorded a few engine commits earlier also passed.

## The changes after ceb99fb

A second model that wrote none of them found no include against the order of the components, no name without a use, no
experiment switch, and no six lines repeated word for word. docs/formats.md lacked the stripes and named the old
compression level.

It also read every change to an existing test:

| Test | Change | As strict as before |
|---|---|---|
| `RefusalTest.Memory` | A lower limit, since smaller waves fit the old one | Yes: it still needs a refusal after the first step, within the limit, and a recovery to the same bits |
| `KeptOperatorStaysUntilTheJobIsDeleted` | Ignores the key that now holds the users' usage | Yes: any other key still fails it |
| `check_leader_losses` | Reads results too | Stricter |
| `check_listings` | Allows a deleted job to be absent | Yes: a history without deletions is checked as before |
| `test_history_keeps_promises` | Its recorder moved to a shared function | Yes: same seeds, faults and workload |
| `SaveScheduleTest` | Follows the cumulative budget | Yes, for the new rule; a new test bounds the cost at every step |
| The model workers | Wait for all first orders; answer pilots | No assertion changed |

An exception planted in the second planning stage of a round failed three existing tests, so that path was covered, but only
by chance. `wave_test.cc` now asserts the stages, and runs sparse keys and gradients through many waves. The seeded
scheduler test had no priorities, sweeps, drains or unequal workers; `random_schedule_test.cc` has them.
