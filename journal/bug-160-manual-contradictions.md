# Bug 160: the manual contradicted itself in 18 places

Found by a model tester, which also tried most of them on 34befef. The cause is that one behaviour was described on
several pages. No test compares pages; `tests/repository` checks their links. No. 9 remains open in the product.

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
| 9 | Reaction within 30 s | **Open, by reading.** The promise stays. A hung sync of over 360 MB, and a dead link from about 500 members, have longer timeouts. Neither was reproduced |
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
