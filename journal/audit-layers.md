# Audit of the layer rule, planned stops and level subgroups

A model that wrote none of this code read the changes since fb25081, and tested the commits from 23ec5cd2 to b50750b8 on four
processors of a machine whose load was 60 to 100. It found no lost data, and no `points` that depend on workers, threads, memory or failures.

**Note:** the value `"auto"` of `truncation.rule`, which this audit describes, was removed afterwards. The layer rule applies only on request;
[layer-rule.md](layer-rule.md#why-it-is-not-the-default) has the reason. The errors below precede its midpoint paths.

## Finds

| Bug | Effect | Found by | State |
|---|---|---|---|
| 900 | `partition_capacity` selects the rule of single gates. So it changes `points`, and a resumed refusal differs from the job without a capacity | reading | Fixed: the rule is selected only by `truncation.rule`, which conflicts with a capacity |
| 901 | `truncation.rule` refuses `"Layers"`, although keyword values ignore case | reading | Fixed |
| 902 | The layer rule damped an operator that nearly commutes with a sum of one-qubit gates | fuzzing | Fixed: `"auto"` excludes such gates, and `"layers"` returns to single gates |
| 903 | `docs/openapi.yaml` required a number as `cutoff`, so the results of term budgets violated it | history | Fixed |
| 904 | An abandoned `export --largest` checked its client only every 65,536 stored terms, or up to 3e7 strings | second reading | Fixed |
| 905 | The switch added `"rule_norm_change": 0` to earlier steps, so a partial result was no prefix of the final one | reading, history | Fixed |

**902** affected a uniform potential, and observables that change the particle number. On a chain of 10 sites with all potentials 2, the rule lost
13 to 18% of the squared norm at cutoffs from 1e-5 to 1.2e-6. It kept 0.75 times the terms of single gates, and its error was 1.04, 1.20, 1.18
and 1.43 times theirs. I first suspected strings of odd length, since the failing observable was one Majorana mode.

## Errors against exact values

The references are state vectors of Hubbard lattices of 8 to 12 sites, each from six random occupations. A figure is the ratio of the RMS errors of
`"layers"` and `"gates"`, as a geometric mean over four cutoffs that switch. The limit is 1.15.

| Time step | Problems | Means | Largest at one cutoff |
|---|---|---|---|
| 0.02 or 0.025 | 11 | 0.89 to 1.14 | 1.46 |
| 0.04 or 0.05 | 3 | 1.12, **1.16** and **1.28** | 1.66 |

So `"auto"` now needs the smaller steps. The ratio often rises as the cutoff falls: the omitted paths shrink more slowly than the truncation.
Those runs switched from 2^16 terms on, and had at most 4e6. Under `"auto"` only two runs were compared, both of which it now excludes: 1.00 for 3x4
sites at 1.7e7 terms, and 0.96 for the chain above. **The limit is thus unverified at the sizes of `"auto"`.**

## Promises and checks

Four histories were recorded on 5 or 6 machines with their own networks and ext4 disks, with seeds 901 to 904: 202 faults, 382 jobs and
21,281 requests. The jobs had the layer rule, budgets, tolerances, sweeps and noise. New faults were SIGTERM to a worker, also with a kill during
its save, a worker that is killed four times in 12 s, and `POST /v1/cluster/save`. The last two histories followed the fixes of 902 and 905, and
had no violation. The first had those two of the table, 903 and 905.

| Promise | Check | Outcome |
|---|---|---|
| `points` equal `run`, also after `extend` and `resume` | 808 results in the histories | equal |
| Kept and refused operators export equal terms | 593 exports in the histories, 12 of random jobs | equal |
| A confirmed job or result stays; a save is on two disks; `saved_layer` never falls | every response; 1,390 manifests | kept |
| The norms add up | 42,106 points | kept |
| No job runs for 30 s without progress; no daemon crashes | 5,519 statuses; the supervisors' logs | kept |
| The layer rule's bits do not depend on threads, memory or instruction set | 53 random jobs, 106 variants | 60 equal; 46 refused for memory, with a prefix of the values |
| Nor on workers, failures or `repeat` | 39 random jobs on 1 to 7 workers, each extended, with 68 kills and 115 drains. Ten returned to single gates | equal |
| The same under `"auto"` | 11x12 sites, 2.5e7 stored terms, 4 recoveries | equal |
| The same with other features | a site map, a sweep, Fermi seas, singlets, `prepare`, `output_steps`: 8 jobs on 3 workers | equal |
| A refusal for memory leaves the operator unchanged | 2 refusals under the layer rule, and a kept operator | They have the digest and the 9,000 largest terms of the shorter job |
| Backups restore | those three, on another cluster | `resume` and `extend` equal `run` |
| Cutoff jobs equal exact references and each other | 651 jobs of the differential tests: 73 wide circuits, most with noise or limits, 21 large lattices and graphs, 42 with angles that change | One norm balance of 2e-11 against the test's 1e-11, with the same bits as fb25081 |

The random jobs had square, triangular, honeycomb and cubic lattices of 8 to 300 sites, both boundaries and orders, fluxes, potentials, up to three
states, and observables with coefficients from 1e-30 to 3e40.

Not run: the layer rule on over 7 workers, at an index ceiling, or on a circuit that is no Hubbard model; sanitizers; Slurm; failure domains; upgrades; faults of over 16 s.
Time slices need longer jobs than the histories had. The histories mixed small and large jobs, but did not check when the reserve is used.

## Changed tests from fb25081 to b50750b8

No limit, timeout or seed of a fault test changed. Four workloads did.

| Test | Change | Verdict |
|---|---|---|
| Bugs 117 (two scripts) and 457 | **Workload:** a `cz` after the Fermi seas keeps their evaluation slow | As strict. The last step of the first job took over 80 processor seconds, and the script needs 42 s. I ran none of the three |
| Bug 109, the abandoned export | Unchanged, but its export ended in 1.0 s, before the interruption at 3 s | **Could not fail.** I replaced it, with another **workload**. It now requires an export in progress, and under a third of a complete one's processor time afterwards: 8.4 s of 20.8 before the fix of 904, and 0.3 s of 21.0 with it |
| Bug 109, the forwarded export | Unchanged | **Weaker in effect**: it needs a scan of over 10 minutes, and a seventh of its terms now take 1 s. Not run |
| Bugs 398, 462 (two), 483, 485 and 505 | Open became fixed | Stricter |
| `test_slurm_script.py`, two tests | `paulimesh save` fails in them | The same assertions, under the precondition that they had before |
| `SeveralRoundsAndUnequalSharesChangeNoBit` | Shares of 12, 1 and 3, and a ratio over 3 | Stricter: equal shares reached 1.87 |
| `operand_codec_test.cc` | Became `integer_codec_test.cc` | All four cases remain, one with half the size limit. The codec now reads from a stream, so its callers must notice further bytes |
| `OperatorWriterTest` | The new interface; 45,000 distinct terms replace 100,000 equal ones | As strict or stricter |
| `BudgetErrorEstimateTest`, `CorrectionSeriesTest` | The values of the recalibrated bars | The same tolerances, and more cases. They pin the formulas, so they say nothing about coverage |
| `RestoringOntoOtherWorkerCountsGivesTheSameBits` | It compares with one worker of two threads, and also the counted work | Stricter |
| The coordinator's simulation | Finite disks, planned stops, real file names, and a reservation of 95% | Disks stay unlimited by default, and no assertion changed |
| `conftest.py`, `local_cluster.py` | They free disk space, and stop a cluster that failed to start | No check changes |
| The fixture of 0.7.0 | Recorded again | That format is unreleased; the fixtures of releases are unchanged |
| `JobReaderTest`, `PriorityRuleTest`, `RunTrackerTest`, `BudgetTrackerTest`, and all others | New signatures, or added cases | As strict |
