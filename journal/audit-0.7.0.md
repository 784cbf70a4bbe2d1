# Audit of 0.7.0

A reader who wrote none of the code tried to lose confirmed data, at commit 4f622ba. The machine's load was 90 to 150.

## Finds

| Bug | Effect | Found by | State |
|---|---|---|---|
| 580 | `backup --exclude`, which the error recommends, deleted the job's last copy from the backup | reading | fixed |
| 581 | After a lost refused operator was recomputed, every backup failed, and a job always had missing copies | fuzzing | fixed for operators |
| [582](bug-582-uncommitted-final-save.md) | An uncommitted final save pauses its job on disks for two layers. 0.6.0 recovers by itself | reading | fixed afterwards |
| [583](bug-583-outdated-catalog-before-workers.md) | An outdated catalog confirms jobs before a worker registers, and the named remedy loses them | reading | fixed afterwards |

The rest of 581: a refused job's lost batch of finished runs (seen once), or a lost file of a previous result (by reading),
fails every backup without `--exclude` until the job succeeds or is deleted. `jobs --lost` lists neither.

## What was run

| Check | Count | Outcome |
|---|---|---|
| Recorded histories on five machines with their own networks and ext4 disks; seeds 701 to 704 | 109 faults, 210 jobs, 17,534 requests | 387 results and 441 exports equal `run`. No `catalog_behind`. One job had unknown files |
| `test_seeded_faults.py`, seeds 7100 to 7111 | 15 cases | passed |
| Random extensions, resumptions, cancellations, destruction of 40% of the files, kills of all machines, backups and restores | 144 jobs, 704 results, 601 exports | No wrong value, and no file left after the deletions. 7 of 10 backups failed, so only 3 restores ran |
| Moves, renames and deletions of running machines' directories under load | 10 cases | No accepted job was missing |
| Rolling upgrade from 0.6.0 under load | 27 jobs | unchanged results and operators |
| Rotation of etcd's log, with one member and with three | 2 cases | no false report of deleted files |
| A local cluster upgraded, renamed, linked, copied and rolled back; a restore from a read-only mount; a lost input of an active job | 7 cases | as documented |

Exports of jobs with a tolerance or a gradient were requested but not compared. Six failed backups named a checkpoint's
file, as in 581, and one a batch. Once, a refused job reported a lost operator after the `resume` of its lost layer; that was
not examined. A start at the previous path after a rename lacks the operators that stayed
in the renamed directory.

The history checker reported three kinds of violations:

- No new position within 30 s, in two histories. The first case of each was a job that repeated faults had returned to its saved layer.
- An unexpected previous result, four times. In the traced case it was the newest, a refusal, as the manual says.
- Files of deleted jobs. Those were `_catalog-versions`, and one file with a damaged version field, which workers keep.

## Promises that are weaker than in 0.6.0

- Faults that now need an operator: bug 582; a rollback of most etcd members (`catalog accept`); a rename or deletion of most
  running members' directories (a restart).
- Uncommitted uploads and final saves stay after a change of leader, until their job is deleted or discarded.
- If no live worker has stored the missing writes, an extension on the outdated side deletes the other side's operator (bug 194).
- If both holders start before their mounts, `result --wait` ends with `data_lost` instead of waiting, and a repeated
  `submit --output-directory` discards the saved layer (by reading).
- Under Slurm without local disks, a lost node pauses its jobs until the next allocation.
- A job fails at 8,192 batches, etcd 3.6 is refused, and the result's `time_step` is promised only without `output_steps`.

One damaged file makes `restore` refuse the whole backup, and no option restores the other jobs.

## Changed tests

All changes to existing tests since 9645367 were read. These replacements are not as strict:

| Test | What is no longer checked |
|---|---|
| Bugs 9, 51 and 164 | A rolling upgrade from the real release. Fixtures keep the stored formats |
| Bugs 167, 195, 243, 443 and 462 | Earlier code: the other release is this code with another version. CI now runs no earlier executable |
| Bug 194 | That the operator survives an accepted extension. The script now waits until the workers have the version |
| Bug 509 | A kept operator that is confirmed during or after the move. The last job may be refused, and the supervisors' reaction is only printed. It is stricter about the interval between copy and deletion |
| Bug 221 | A kill before etcd commits its database |
| `test_disk_with_a_write_that_the_cluster_lacks_stays_out` | Recovery without `catalog accept` |
| The four removed cases of `RecoveryTest` | That orphans of earlier terms are deleted without an operator, which is bug 582 |
| The orbit tests | Operators of the full size under ThreadSanitizer |

The first two rows, and bug 221, lose coverage that no requirement asked to give up. The others are as strict or stricter,
including those of bugs 469 and 508 and the symptoms of open bugs. The script of bug 471 checks another requirement, since
the manual was changed in place of the document; it checks Python's value, and the field with and without `output_steps`.

## Not checked

Slurm, failure domains and etcd 3.5 were not run. Nor were operators above 10 million terms, wrong clocks, the limits of
tombstones, backups under injected faults, and term budgets. The histories were not repeated after the fixes.

## Second reading of the fixes of bugs 581 to 583

A model that wrote none of them read the commits, and found no loss beyond those that their entries state.

- 581 deletes a manifest only if a file has no holder while all workers have reported. The intact parts of that operator go too.
- 582 discards only files that no record or running attempt names, after all finished jobs are loaded. Any stall of the job
  triggers it, not only a full disk.
- 583 guards only `POST /v1/jobs`. `extend`, `resume` and `restore` are confirmed without a worker, like the other changes.

# Audit of term budgets on clusters, `refine`, correlators and site maps

A model that wrote none of this code tested the commits from dd754dc to 55117c2, on 2 to 6 processors of a machine whose load
was 40 to 160. Later commits were not run.

## Finds

| Bug | Effect | State |
|---|---|---|
| 780 | A site map that was active under 0.6.0 was recomputed with `"site_symmetry": false`. Its `points` had arithmetic 8, and differed from `run` of its job file | Fixed: the leader parses the file again before the job starts |
| 781 | `accuracy.max_seconds` chose a `max_terms` without memory for each worker's reference. Four workers of 48 MiB refused the job; four of 200 MiB restarted it twice | Fixed: the limit deducts the forecast's tables |

Both regression tests failed without their fix. The forecast's tables are about twice the measured ones, so small workers now
get too few terms: 12,390 on four of 48 MiB, which completed a budget of 105,000. For 780 I first blocked the job through
`has_loaded_outcomes`. That would have made its status unavailable for as long as its file is, so the job has its own flag.

Not fixed: a refusal at layer 0 has `term_count` 0 and says "the most that it has held is 0", although its operator has terms.
The `progress` of a budget job with 25 terms on 16 workers was 0.99 at layer 240 of 420.

## Promises and checks

Four histories were recorded on 5 to 8 machines with their own networks and ext4 disks, with seeds 702 to 705: 198 faults, 152 jobs
and 21,562 requests. The jobs had budgets of 12,000 to 200,000 on models and random circuits, tolerances, correlators and site maps.
One history also had earlier kinds of jobs. The last one followed both fixes. Two further reports of the checker were
its own error: it exported the previous operator of refined jobs, which keep none.

| Promise | Check | Outcome |
|---|---|---|
| `points` equal `run`, also after `extend` and `refine` | 321 results and 198 continuations in the histories | equal, except after 2 invalid refinements that were rightly refused |
| The same on any worker count | 34 random jobs with budgets of 1 to 40,000 on 2 to 9 workers, 7 with a planned map; 22 extensions; 18 submissions on up to 16 workers | equal |
| The same with rounded operands | 4.2e6 terms on 5 workers, with a kill and a drain | equal |
| A confirmed job or result stays; a save is on two disks; `saved_layer` never falls | every response; 1,296 manifests | kept |
| Kept operators export equal terms | 238 exports in the histories, 29 of random jobs | equal |
| The norms add up | 3,036 points | kept |
| A refusal for memory leaves the operator unchanged | 7 refusals after a backup and restore, 5 of them after layer 0 | Those 5 have the digest and terms of the shorter job. `resume` equals `run` |
| Too few workers pause the job | 2 of 4 killed, twice | paused with the cause, then equal |
| `max_seconds` gives the points of its stored `max_terms` | a submission and a refinement | Both refused: bug 781. With the fix such a job succeeds, and its points were not compared |
| Backups restore | a kept budget, an active one, a refined job, refusals, and 18 jobs of 0.6.0 | equal, and continued |
| Jobs of 0.6.0 open whole and continue | 14 ended and 4 active jobs, over a stopped upgrade | Bug 780; all 50 checks pass with its fix |
| No valid job stops a daemon | the supervisors' logs | no restart without an injected kill |
| No job runs for 30 s without progress | 7,124 statuses | One job stayed at layer 0 for 34 s. It lost a worker twice, and its first step took 14 s with 1 s of processor time |
| Cutoff jobs equal exact references and each other | 434 jobs of the differential tests, with new seeds | no difference |

Not run: a rolling upgrade, budgets on over 16 workers or with over 4.2e6 terms, faults of over 16 s, backups under faults, and the
differential tests of cutoff jobs on a cluster. The values of budgets, correlators and maps were compared with `run`, not with exact ones.

## Changed tests since ff7b3da

All changes up to a29dbc7 were read. No seed changed, and no job of a fault test, except the limits of bug 75.

| Test | Change | Verdict |
|---|---|---|
| `SeveralRoundsAndUnequalSharesChangeNoBit` | A share of 4/7 within 0.1 became "more than the smallest worker" | **Weaker**: equal shares would pass about every second time. The old bound was wrong, since the share varied from 0.45 to 0.60 in five runs. The bits are still compared, and `TermMapTest` checks shares to 8% |
| `ErrorEstimateTest` | Its cases select the stored estimator | **Was weaker**: six properties no longer covered new results. They now run for both. The weighted bar for a `truncated_l2` of 0.05 is 0.043, below the earlier bound of 0.05 |
| Bug 124, planner | Worker and link timeouts of 30 s | **Loosened timing.** The verdict on memory is the same, but 48 workers no longer run with the default timeouts |
| Bugs 38, 118, 122, 124 and 167; the default of `run_job` | A limit on the duration became one on a stall | **Loosened limit.** A refusal, pause or hang still fails, and a slowdown does not. No changed limit is its script's verdict on time |
| `test_unlinked_etcd_files.py` | The submission to two intact members is retried for 180 s | **Weaker**: a long outage after the loss of one member's files would pass |
| `test_bounded_memory.py`, `test_access_control.py`, `test_job_commands.py`, `test_full_disk.py`; `LocalCluster.call_api` | Retries after status 503 | A transient 503 is no longer noticed; the assertions are the same. No script that names a 503 as its symptom reads it through `call_api` |
| Bugs 111 and 432; a deployment's first start; `test_job_storage.py`; `test_learner_with_an_excess_revision_joins_again` | Longer timeouts | Loosened, for steps whose duration is not the subject. Bug 111's copy has the same limit, from the final save on |
| Bugs 11, 56 and 104; `test_crashing_job.py`; `test_losers_of_an_election_revoke_their_leases`; kills; `flip_bits`; `find_leader_name` | They wait for an event, or repeat a trial whose precondition failed | As strict. Bug 11 is stricter, but waits 110 s for the election |
| All fault scripts; `restart_process` | A session of their own | More processor time under load; the same verdicts |
| Bug 75 | Other limits; all Trotter errors and a warning are required | Stricter. The limits only establish the precondition |
| Bug 90 | It inserts the nulls of 0.6.0 | As strict for the plot |
| Bugs 211, 282 and 403 | Open became fixed | Stricter. Bug 211 passes through budgets, and bug 403 by omitting the correction |
| `streamed_orbit_test.cc` | It forces orbits at cutoff 1e-12 | The same tolerances, on a path that jobs no longer take at that cutoff |
| `test_accuracy.py`, `test_accuracy_jobs.py`, `test_tolerance_results.py`, `test_budget_results.py` | They pinned null steps or the refusal of budgets | As strict for the new behavior |
| ThreadSanitizer | It omits the coordinator's simulations | No loss while a repository test finds no thread in them |
| `job_text_test.cc` | Removed | It pinned bug 780. I wrote its replacement, which has had no second reader |
| The fixture of 0.7.0 | Recorded again with arithmetic 8 | That format was unreleased; the fixtures of releases are unchanged |
| The worker, speed meter, budget rule, socket and JSON tests; `test_fault_scripts.py`; `job_runner.py`; `OPENBLAS_NUM_THREADS` | Shared helpers, added cases and output | As strict |

After this reading, the duration limits of bugs 38, 118, 122, 124 and 167, the timeouts of bug 124 and `test_unlinked_etcd_files.py` were
restored to those of ff7b3da. The test of unequal shares now requires 1.5 times the smallest worker's terms. The longer timeouts
of setup steps and the retries after 503 remain.

## Changed tests from a29dbc7 to fb25081

A model that wrote none of these changes compared them with 9645367. None is looser than there.

| Test | Change | Verdict |
|---|---|---|
| Bugs 38, 118, 122 and 124; the default of `run_job` | The limits on the duration, and the default timeouts, are back | As strict: the four changed scripts, and that default, which bug 122 uses, equal those of 9645367 |
| Bug 167 | Its limit is back | As strict in time. It still runs `paulimesh_other_release` in place of 34befef, as listed above |
| Bug 56 | Each job has 30 s again | The same verdict. Only its precondition, a poll that sees the partial file, has five trials instead of one |
| `test_unlinked_etcd_files.py` | No retry | Equal to ff7b3da. 9645367 did not have it |
| `test_slow_syncs_keep_the_leader_and_report_no_lost_quorum` | It runs in the last phase, and its tracer in its own session | The same delay and assertions, under less load. The sanitizers omitted it before too. `make test-release` and `make test-system-release` now omit it, and `make test` and `make test-faults` run it |
| `test-packaging` | The normal scheduling policy | As in 9645367 |
| `process_helpers.py`, `deployment_helpers.py` | A moved function, and a removed one without callers | No check changes |
| `ReplacesOnlyExpensiveBranchSumsByTheLagDerivative` | Removed with the code that it tested | No loss. 9645367 had neither |
| `test_upgraded_site_map.py` | It replaces `job_text_test.cc`, which 9645367 did not have | Stricter: it compares the points of a cluster with `run`, and first checks that the faulty path gives others. It edits a current record, so no test has an active site map that 0.6.0 wrote |
| `SeveralRoundsAndUnequalSharesChangeNoBit` | Over 1.5 times the smallest worker's terms | Stricter than before, but **unsteady**; see below. 9645367 did not have it |

The map of the last test depends on the timing of its threads. The ratio of the first two workers' terms was:

| Shares | Runs | Ratio |
|---|---|---|
| Equal | 63 | 0.57 to 1.87 |
| 4, 1, 2 | 87 | 1.75 to 9.0 |
| 4, 1, 2, with one thread for each worker | 10 | always 6.48 |
| 12, 1, 3 | 131 | 5.8 to 47 |

So 1.5 neither excluded equal shares nor left a margin. The test now has the shares 12, 1 and 3 and requires a ratio over 3. It keeps two
threads, for the comparison of bits. I wrote that change, and it has had no second reader.
