# Restarted jobs and upgrades

## What a restart may drop

`extend` dropped the result at once, and a cancellation then deleted the operator. `resume --from-start` deleted finished
points' operators and kept their outcomes. With one arithmetic, every upgrade restarts jobs too.

| Option | Outcome |
|---|---|
| A cancelled extension returns to `succeeded` | Rejected: a client that waits for 1,200 repetitions would receive 12 as a success |
| An extension is a new job | Rejected: it breaks programs that keep the id, and does nothing for `resume` |
| Manifests carry a generation | Rejected: every lookup and deletion would need a fallback to the earlier generation |
| The record holds a copy of itself, whose manifests are stored under an id of their own | Kept. Both share blobs and files, and export, replication and loading need almost no new code |

The copy stays until a success, or until a refusal replaces something less than a success. It costs disk space: a resumed
job keeps its refused operator beside its saved layers. The copies of the manifests are written before the record and the
deletions after it, and a test replaces the leader after every prefix of those writes.

The first fix of `--from-start` ignored an outcome without a checkpoint. That is wrong after a change of leader: the
recomputed run has saved a middle layer by then, which would be exported as final. A manifest now says for which `repeat`
it is final.

## Coordinators of earlier releases

A 0.2.0 leader adopted newer jobs and dropped the fields that it did not know. Released binaries cannot be changed, but
they refuse to load a record of a later version.

| Option | Outcome |
|---|---|
| Workers refuse an earlier leader | Not sufficient: it still rewrites records and deletes the files that it does not know |
| A permanent leader key, and elections under a new key | Rejected: two keys for ever, and a third for the next release |
| Raise the record version alone | Safe, but an earlier coordinator campaigns again within milliseconds of each failure, and others look every 200 ms |
| Raise it, and revoke the lease of a leader whose version is below the cluster record's | Kept. From now on a coordinator also does not campaign if that record's version is above its own |

An earlier leader that works is left alone, so its jobs finish in their arithmetic until an upgraded coordinator wins an
election. A `static_assert` ties the record version to the arithmetic version.

`tests/cluster/rolling_upgrade.py` upgraded four machines under load, in two orders from each release. Every job succeeded
with the `points` of one release's `run`, and the 147 results and operators that were read meanwhile were unchanged afterwards.

| From | Jobs | Finished in the earlier arithmetic | Recomputed | Started in version 3 |
|---|---|---|---|---|
| 09dfcf8 | 104 | 66 | 2 | 36 |
| 313fcf2 | 92 | 55 | 2 | 35 |

## Slurm

The script compares the jobs' saved layers and finished points between allocations, and stops after two without a change,
or after 20 requeues. On one node `saved_layer` is null, so a single long point stops there too, although its local
checkpoints advance. `layer` would not do: it differs between allocations that each start from layer 0.
