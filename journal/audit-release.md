# Audit of the release 0.7.0

A model that wrote none of this code tested the commits from dca369d8 on, on three processors of a shared machine.

## Finds

| Bug | Effect | Found by | State |
|---|---|---|---|
| 910 | Untrusted late values of a quench from a Slater determinant err by 2.7 times their bar | new families | [Fixed later](bug-910-revival-exceeds-bar.md) |
| [911](bug-911-pending-series-state-restarts-job.md) | A job with `accuracy` restarted from layer 0 although it had a saved layer | history | Fixed |

**910** is `dimerized_ring_0` of `benchmarks/accuracy/release_families.py`. Step 58 errs by 0.11 with a bar of 0.041, at 1e5 and at 3e5 terms
alike. Its 43 trusted steps are covered. I did not look for the cause, since that would have needed the estimator's source.

## Error bars of term budgets

I wrote ten families of 14 to 16 qubits without reading the estimator or its journal entries; I had read the manual's table of its parts. Each has six
seeded problems of 60 steps, with state vectors as references. They ran at dca369d8, and 237 of the 240 jobs reported a budget:

    python3 -m benchmarks.accuracy.measure_independent DIRECTORY --release-families --settings 0.03:5e3 0.01:2e4 0.01:1e5 0.003:3e5

| Family | Above bar | Worst error/bar | Median bar/error | Trusted steps: above bar | Worst | Median |
|---|---|---|---|---|---|---|
| Extended Hubbard ring and cube | 0.3% | 1.01 | 8.2 | 0 | 0.82 | 10.3 |
| Two-orbital Kanamori chain | 1.1% | 1.12 | 5.0 | 1.6% | 1.12 | 7.9 |
| Hofstadter lattice | 0.2% | 1.54 | 10.3 | 0.4% | 1.54 | 9.5 |
| Rashba wire | 0.3% | 1.25 | 16.8 | 0.4% | 1.25 | 16.7 |
| Dimerized ring | **4.4%** | **2.73** | 7.8 | 1.5% | 1.38 | 9.9 |
| Frustrated XXZ square | 0 | 0.93 | 10.5 | 0 | 0.86 | 9.6 |
| Cluster chain | 0 | 0.83 | 10.0 | 0 | 0.83 | 15.3 |
| Pyrochlore helix | 0 | 0.87 | 9.4 | 0 | 0.87 | 12.9 |
| East model | 0 | 0.60 | 15.5 | 0 | 0.60 | 21.5 |
| Spin glass | 0 | 0.50 | 33.9 | 0 | 0.50 | 41.5 |
| All 14,212 values, 7,389 of them trusted | 0.63% | 2.73 | 10.8 | 0.45% | 1.54 | 14.3 |

The targets of under 1% and under 3 times are met, and the median of 8 is missed. Three trusted values exceed their tolerance. No budget had over 3e5 terms.
At 61e78e68, the 198 jobs that I had time to repeat had the same `points`.

## Soak

`benchmarks.soak --seconds 1800 --seed 9100` ran at dca369d8, with four workers and the control plane on one processor. The job has a cutoff and 1e6 terms.
It took 1,781 s undisturbed, and 2,388 s with equal `points` under 62 faults: 28 killed, 14 paused and 6 erased workers, 8 killed leaders and a paused one,
and 5 killed etcd members. The 3,548 small jobs had equal points too, and took 0.31 s in the median, 0.94 s at the 99th percentile and at most 7.5 s.

| MiB | Medians by third | Maximum |
|---|---|---|
| Largest worker's memory | 140, 151, 127 | 245 |
| Workers' disks | 15, 16, 16 | 37 |
| Largest coordinator's memory | 28, 28, 29 | 36 |
| Largest etcd member's memory | 98, 95, 100 | 110 |
| etcd's disks | 372, 381, 383 | 629 |

## New features against independent references

Each ran on the commit that added it, or on one of the next.

| Feature | Reference | Outcome |
|---|---|---|
| Hubbard terms, quantities, maps and correlators; thermal Fermi seas, triplets and doped Neel states | 372 random jobs of 3 to 5 sites against dense matrices in continuous time | within 2e-4, or 2e-3 for energies and total currents. The kagome lattice had only one triangle |
| Energies and currents with time dependence, parameters and disorder | 554 points, likewise | within the Trotter error's allowance of 0.3% |
| Disorder ensembles | 379 points against jobs with explicit potentials | within 2e-5 |
| Gradients with noise | 2,366 derivatives of 517 circuits against density matrices | within 2e-6, or within an eighth of their bar |
| Gibbs states | 859 values of 310 jobs on 3 or 4 sites | One exceeds its bar, by 1.35 times; the median error is a fifteenth of it. Three instruction sets gave one job equal bits |
| `max_seconds` under `run` | 56 jobs against their reported `accuracy` | equal `points` |
| The layer rule with midpoint paths | Three problems of 16 qubits against state vectors | 0.99 to 1.01 times the error of single gates, but only the last 8 to 10 of 52 steps had the rule |
| The matrix engine's optimizations, and the layer rule | 87 jobs on 2 to 5 workers with 65 kills, against `run`; for budgets that of dca369d8 | equal |
| The page pool | 9 budgets of 6e5 to 1.2e6 terms on 2 or 3 workers with 9 kills and drains, against dca369d8 | equal |

## Promises and checks

Six histories were recorded on five machines with their own networks and ext4 disks, with seeds 9101 to 9106: 174 faults, 394 jobs and 23,674 requests.
The faults included power losses, partitions, and full, frozen and rolled-back disks. The jobs had budgets, tolerances, the layer rule, correlators,
thermal states, time dependence and noisy gradients. The last two, with 78 faults and 138 jobs, ran on 9d213e67, which has the release's source.

| Promise | Check | Outcome |
|---|---|---|
| Brief 1: a saved layer is on two machines | 1,679 manifests | kept |
| Brief 1: a job continues from its saved layer, and `saved_layer` never falls | every status | **Bug 911** in the first history. None in the others, of which four followed the fix |
| Brief 2: `points` equal `run`, also after `extend` and `resume` | 703 results; partial results are prefixes | equal |
| Brief 3: the norms add up | 7,550 points | kept |
| Brief 4: a refusal has the counts and the unchanged operator; kept operators export equal terms | 145 refusals; 623 exports | equal |
| Brief 5: a paused job names a cause and has no values | 107 statuses | kept |
| No job runs for 30 s without progress; no daemon exits unless it is killed | 7,954 statuses; the supervisors' logs | kept |
| An accepted job, a result, a priority, a deletion and a revocation stay; a request id gives one job; users see only their jobs | every response | kept |
| `--memory` bounds a worker; the cluster repairs itself; deleted jobs leave no files | the end of each history | kept, with jobs far below the limit |
| Responses match `openapi.yaml` | 5,754 responses | kept |
| A backup under faults has every confirmed job | 89 backups, and a restore after each history | None failed. The restored jobs, also active ones, equal `run` |

Three other reports were the checker's own errors. It exported a correlator's points, although `export` counts propagations. It compared the refused
operator of a connected correlation with `run`, which exports none. And it expected the last success as the previous result, where the newest was a refusal;
the success was still there.

| Further check | Commit | Outcome |
|---|---|---|
| `test_seeded_faults.py`, seeds 9300 to 9303 | 9d213e67 | 5 cases passed |
| Its recorder and checker with budgets, the layer rule, correlators, the new features and a verified backup: 24 faults, 62 jobs | 9d213e67 | no violation |
| The differential tests of the engine, with new seeds | 2,966 jobs on 3b58b56c, 447 on 9d213e67 | no difference. 12 exact references timed out |
| Ten jobs with up to 7.7e7 stored terms on 2 to 4 workers, six with a kill | four on 9d213e67 | `points` equal `run`; three exports have the reported count, norm and value |

Not run: upgrades, Slurm, failure domains, sanitizers, `refine`, planned stops, faults of over 16 s, more than five workers, and the control plane's promises on
outdated etcd data and clocks. No history hit the interval of bug 911 on purpose, so only its unit test shows the fix. The soak was not repeated after dca369d8.

## Changed tests from b50750b8 to a38c2fd7

No limit, timeout, workload or seed of a fault test changed, and none was removed.

| Test | Change | Verdict |
|---|---|---|
| `test_layer_rule.py` | **Workload:** a smaller cutoff and more steps, since the rule starts at 2^20 terms. The refusal's text is matched by its parts | As strict for the rule, with four more refusals |
| `LayerRuleTest`, two assertions; `JobReaderTest` | They concerned the removed rule `"auto"` | No loss |
| `UniformPotentialDoesNotDampTheOperator` | It requires that the rule stays on, where it had required a return to single gates | The limit on the lost terms is the same. A return after a loss now has only a unit test; one after a gain still has a whole run |
| Four cases of refusals: a gradient with noise, `energy` with parameters or time dependence, `connected` with a weight limit | Removed, since those jobs now run | No loss; their values are tested |
| `test_correlators.py`, the jobs that propagate a product | Two cases now have factors, and two others replace them | As strict for the new behavior |
| `SubgroupPlanTest` | The counts of the new constant | It pins the formula, as before |
| `IntegerCodecTest`, `LatticeTest`, and all others | Added cases, or new signatures | As strict or stricter |
| The fault scripts' helpers; bug 109's setup | They keep the daemons' logs, and print the state of a job that did not succeed | No check changes |
| `make test` | Four phases run one after another, and the script of bug 124 runs alone | The same 383 fault tests: 365, 17 and 1. See below |

The new schedule changes no verdict, but it is **less load**: system tests and fault scripts no longer compete with compilers, so CI finds fewer faults that need a
saturated machine. That load was never a stated part of a test. `test-packaging` still runs in the saturating phase; it starts no cluster. As before, a failure of
one command of `test-faults-realtime` skips its later commands, and fails the run.
