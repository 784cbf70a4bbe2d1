# Bug 160: the manual contradicted itself in 18 places

Found by a model tester, which also tried most of them on 34befef. The cause is that one behaviour was described on
several pages. No test compares pages; `tests/repository` checks their links.

| No. | Subject | Resolution |
|---|---|---|
| 1 | `resume` | It takes refused, paused, failed and cancelled jobs |
| 2 | `cancel` | It discards saved layers and finished runs ([bug 46](bug-46-cancelled-saved-layer.md)) |
| 3 | Other points of a refused job | They are completed unless refused too ([bug 133](bug-133-oversized-point.md)) |
| 4 | `points` and refusals | A refusal ends a point early, and changes no completed step. The partition count is part of the job |
| 5 | Traffic | Only branches with a remote partner are sent, possibly through a relay |
| 6 | Equal bits | The README says values and one release, as the guarantees did |
| 7 | Memory of `run` | The stricter bound holds ([fix](run-resident-memory-with-threads.md)) |
| 8 | Cost of saves | The design page is right: 5% up to 3 s a save, and at most 10%. The changelog of 0.3.0 names only 5% |
| 9 | Reaction within 30 s | The promise stays, and the product now keeps it for large syncs and groups (below) |
| 10 | Loss of the leader | No run is repeated. The status can lag, and new jobs do not share earlier runs |
| 11 | No quorum | `/v1/health` still answers |
| 12 | Resets | The Estimator takes late ones, and `build_job` refuses them |
| 13 | `PauliEvolutionGate` | The Estimator ignores `synthesis` as Qiskit's does, and `build_job` follows it. The values still differ |
| 14 | Upgrade order | Half of the workers, the coordinators, the rest |
| 15 | Deletion | A success replaces the previous results |
| 16 | Slurm | Both copies are on the shared file system; the script's message says workers |
| 17 | Tolerance | Steps beyond `trusted_repetitions` can have values |
| 18 | Index ceiling | It is for each worker, which also bounds each partition |

The README and the tutorial now say that a model's tolerance is the error of the Trotter circuit.

## No. 9

**Sync.** A sync is allowed 12 s plus 1 s for each 20 MB, and the job stayed `running` meanwhile. A shorter allowance would
restart a large save on a slow disk without end, and syncing in pieces would block the run. So after 20 s the worker
reports the sync as its disk's error, which sends copies elsewhere, and a run whose member waits for it is paused 4 s
later. The member reports that wait as a new value of `obstacle`. Tests:
`tests/faults/storage/hung_large_sync_is_not_reported.py` (paused after 24 s) and `StallTest`.

**Link.** The timeout grew with the member count without limit. It now stops at three times `--link-timeout`, so a dead
link is reported after 24 s. `LinkTimeoutTest` checks only that arithmetic: no group of over 383 members was run. Hundreds
of workers on one machine may need a longer `--link-timeout`.
