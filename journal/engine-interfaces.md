# The engine's interfaces

## Problem

A second engine for term budgets, a new accuracy method and correlators all had to enter through `Propagation`,
`StepRunner` and `WorkerOperator`. `Propagation` held the series of cutoffs, `StepRunner` hard-coded values, two gradient
modes and the corrector, and every reader of terms took a nullable `BucketedTerms*`. An export recompiled its job under
the old arithmetic to decode the keys, so each fix of the parser or compiler added a version branch.

## Decisions

**`Propagation` is abstract.** `CutoffPropagation` is the engine; `RefinedPropagation` in `accuracy/` wraps one for each
cutoff. Moving the whole class to `accuracy/` would have changed every worker file, and left a distributed matrix engine
without an interface to implement.

**`TermSet` visits single terms.** The review proposed blocks. The table's keys are not stored as `PackedKey`, and a
bucket's long key is valid only during its visit, so blocks would add a copy for both. The table's export and digest
now make one indirect call for each term, as the buckets' always did. Moves keep the table's batched labels behind
`TermMove`. `RoundExecutor` keeps the methods that convert between the two forms, since each round path has its own.

**`WorkerOperator` refers to its `ExecutionContext`.** Inheritance needed no edit of the users, but then two operators
could not share a partition map, which correlators need. The kernels reach the context only for the ownership.

**Observers save top-level fields of the run state,** under their old names. A nested object would have been tidier, but
workers of 0.6.0 must restore new checkpoints during a rolling upgrade, and they require `partial_gradient` and reject
another `format_version`. For the same reason the frame is one more optional field, with its own version.

**Old checkpoints get a frame too.** The export compiles their job, restores the state, and saves it again. One decoder
then serves all releases, and needs no table. It used to build a `Propagation` for each 16 MiB.

**The frame is binary and compressed.** A dense basis of 4,096 qubits has 8 MiB, and 1,152 symmetries of 400 modes 1.4 MB.
Zero words at the ends of a mode are omitted before compression, since a full worker must be able to save.

**The truncation policy has no state** and no histogram. No present caller needs either: a term budget has its own engine.
The cutoffs of the program still choose the round path, the tangent's raise and the magnitude buckets' offset.

**The global `operator new` stays in `base/heap_meter.cc`.** The unit tests of most components run code under the heap
meter, so each executable would have to link the same object, as it does now through the static library.

## Version branches

Deleted from the refiner (five), the rounding policy, the norm ledger, the norm scale and the tangent's raise: only
arithmetic 7 is computed. `has_forward_mode_gradient` keeps its branch, since it maps an old checkpoint's step to its
basis. The digest keeps one, so that operators before arithmetic 5 give their digests.

## Checks

- 138 random jobs (67 with a cutoff, 27 with a list, 44 with a tolerance; 54 with a gradient, 12 with noise) and 22 exports
  equal those of the engine before, bit for bit.
- User seconds on one thread of a loaded machine, alternating, before and after: orbit rounds 1.01, 1.05, 0.78 and 0.88,
  1.07, 0.96; streamed rounds 1.54, 1.60, 1.27 and 1.35, 1.21, 1.48. The noise exceeds the difference.
- The digest of 1.4 million stored terms took 0.58% of a run's samples before, and 0.66% with the call for each term. The
  time of a save was not measured.
- The first test of an export without its job file passed on the old code too, since the leader caches that file. It now
  restarts the cluster first.
