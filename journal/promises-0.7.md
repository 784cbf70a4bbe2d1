# Promises and admitted bugs of 0.7.0

A model that wrote none of the code compared the manual of 0.7.0 with that of 0.6.0 (commit 9645367), before this
round's fixes. The list is a starting point for audits: no entry was tested for it, and where the manual differs, the
manual holds. A source is a page in `docs/`, unless it is named otherwise.

## New or stronger promises

| Id | Promise | Source |
|---|---|---|
| P1 | Copies go to different failure domains, if another domain is up with disk space; `workers` reports when they do not | guarantees, operations |
| P2 | On SIGTERM a worker's runs save at their next step and move; it exits within 45 s. `save` and `cluster down` save all running jobs | operations, commands |
| P3 | Saved layers move off a full disk, and the status warns if two layers exceed all disks | guarantees |
| P4 | A result or kept operator is deleted only by a committed tombstone. A file without a record is kept and reported, without expiry | guarantees |
| P5 | A leader whose etcd data lacks a write that a worker has seen confirms nothing, and names the remedy. `catalog accept` deletes nothing | guarantees, operations |
| P6 | Empty directories form no cluster without `machine init`, which is refused if a machine has data | operations |
| P7 | A file is reported as lost only when all workers are up with readable disks. Reads give 410, and `resume` or a repeated `submit` recomputes it | commands, api |
| P8 | `refine` gives the `points` of a fresh job with the edited `accuracy`, reuses kept levels, and keeps the previous result until the next success | commands |
| P9 | `max_seconds` becomes a `max_terms`, which the result states and which reproduces `points`. `run` uses 40 to 98% of the time | accuracy, guarantees |
| P10 | Bit identity, accounting and refusals also cover term budgets, the layer rule, correlators, maps and Gibbs states | guarantees |
| P11 | A term budget holds at most N stored terms, with constant memory and time for each step | term-budget |
| P12 | The layer rule's switch depends only on the job, and its errors are 0.95 to 1.1 times those of single gates | layer-rule |
| P13 | With `accuracy`, every repetition has an estimate and a bar, and `cutoff` or `truncation` reproduces the finest level | accuracy |
| P14 | A correlator gives all probes from one propagation; `errors` cover the modulus of the error | correlators |
| P15 | A map propagates one site of each symmetry class. `"site_symmetry": false` gives the bits of 0.6.0 | maps, changelog |
| P16 | A Gibbs state's `errors` include its sampling error; temperatures below `min_temperature` are refused | job-format |
| P17 | A disorder ensemble's potentials are those of NumPy's `RandomState`. Gradients work with noise | job-format |
| P18 | A backup has every job confirmed before its start, each at one instant, and no secrets. An interrupted one leaves the previous one complete | backup |
| P19 | `restore` verifies first. Each job appears whole with all copies or not at all, and active jobs end with the same `points` | backup |
| P20 | Small jobs start beside a job with nearly all memory. Two users' jobs that each need the whole cluster alternate in slices of at least 60 s | operations |
| P21 | A worker that is lost three times in ten minutes gets no runs for a while. Five interruptions without a save pause the job | guarantees |
| P22 | An etcd machine that cannot send large packets leads neither etcd nor the cluster | guarantees |
| P23 | `submit --output-directory` replaces no file but an earlier result of the same job file. `status` and `cancel` take `--tag` | commands |
| P24 | Rolling upgrades work from 0.6.0, stopped ones from every release, and stored results and operators stay unchanged | changelog |
| P25 | The Slurm script keeps one copy on a node's own disk, saves before it requeues, and continues with any node count | operations |

## Weaker promises

| Id | Change | Source |
|---|---|---|
| W1 | A replaced leader can answer reads for one more lease, if only the follower that ends its lease is cut off | guarantees |
| W2 | A leader that accepts no connections resigns after 15 to 30 s, instead of about 15 s | guarantees |
| W3 | A new leader accepts no job before a worker has registered. A rollback of most etcd members needs `catalog accept` | guarantees, operations |
| W4 | Uncommitted uploads and final saves stay after a change of leader, until their job stalls, is deleted or is discarded | [tombstones](tombstones.md) |
| W5 | An outdated catalog goes unnoticed if no live worker has stored its missing writes. An extension there deletes the other side's operator | [tombstones](tombstones.md) |
| W6 | If both holders start before their mounts, `result --wait` ends with `data_lost` instead of waiting | [audit](audit-0.7.0.md) |
| W7 | A job fails at 8,192 batches of results, and etcd 3.6 is refused | guarantees, operations |
| W8 | Under the layer rule, the refused step is a whole period | guarantees |
| W9 | From 200 files on, `submit --output-directory` does not queue in name order | commands |
| W10 | Under Slurm without local disks, `saved_layer` stays null | operations |
| W11 | A result has `time_step` only without `output_steps`, which closed bug 471 by a change of the manual | [audit](audit-0.7.0.md) |
| W12 | A job with `accuracy` that misses its tolerance can take several times as long | changelog |

## Admitted bugs and limits

| Bug | Effect | Source | Test |
|---|---|---|---|
| 509 | Moving a running cluster's directory to another file system can lose a kept operator | README.md | expected failure |
| 150, 311, 312, 368, 474 | As in 0.6.0 | README.md | expected failures |
| none | With cutoffs, a correlation that is propagated as a product can show false long-range order | README.md | none |
| 483 rest | A leader with a cut API port keeps leading if a second coordinator is down | README.md | none |
| 485 rest | Several workers with slow links delay other users' long results | README.md | none |
| 910 | Untrusted late values of a quench from a Slater determinant err by 2.7 bars. Three trusted values exceeded their tolerance | [audit](audit-release.md) | none |
| 871 rest | A budget's bar can miss a signal that all budgets have lost | [bug 871](bug-871-signal-in-lost-strings.md) | none |
| none | All budgets share a bias of 0.011 to 0.023 at step 80 on small lattices | term-budget | none |
| 583 rest | Before a worker registers, an outdated catalog confirms `extend`, `resume`, `restore`, cancellations and tokens | [bug 583](bug-583-outdated-catalog-before-workers.md) | none |
| 582 rest | Any stall discards a job's unrecorded terms, which an undetected outdated catalog may have confirmed | [bug 582](bug-582-uncommitted-final-save.md) | none |
| 581 rest | A previous result whose job file is lost needs `--exclude` in every backup | commands | none |
| 542 rest | A job that repeats an oversized etcd write ends each leader's term | [bug 542](bug-542-oversized-write-blocks-all-writes.md) | none |
| 781 rest | `max_seconds` gives small workers far too few terms | [audit](audit-0.7.0.md) | none |
| none | A refusal at layer 0 has `term_count` 0, although its operator has terms | [audit](audit-0.7.0.md) | none |
| none | One damaged file makes `restore` refuse the whole backup | [audit](audit-0.7.0.md) | none |
| none | A refused job once reported a lost operator after the `resume` of its lost layer; not examined | [audit](audit-0.7.0.md) | none |
| none | CI runs no executable of an earlier release, so no rolling upgrade from one is tested | [audit](audit-0.7.0.md) | none |
