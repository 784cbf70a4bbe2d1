# Audit of the promises on separate machines

There were two audits: one up to ceb99fb, and one of the changes since. Each auditor (a model) had written none of the
system that it audited.

## The promises

The sources are the brief, README.md, docs/guarantees.md, docs/scheduling.md, docs/api.md and docs/operations.md. The
checks are functions of tests/cluster/history_checker.py.

| Promise | Check |
|---|---|
| A job resumes from its saved layer or a later one, also after a power loss of all machines | `check_saved_layers` |
| A saved layer is on two machines | Indirectly: a disk is erased during a power loss of all, and `check_saved_layers` and `check_completion` must hold |
| Layers are never mixed; a stale or corrupt copy is never used | `check_identical_points`, with digests |
| Points are bit-identical to `paulimesh run` after any faults, on any number of workers | `check_identical_points` |
| Partial results are a prefix of the result | `check_identical_points` |
| Every term is kept, merged or reported | `check_accounting` |
| Growth beyond `partition_capacity` is refused with the counts and an unchanged operator, and `resume` gives the same points | `check_refusals`, `check_identical_points` |
| With too many machines lost, a job pauses with a reason, has no values, and resumes by itself | `check_pauses`, `check_outages`, `check_completion` |
| No fault fails a job, a full disk included | `check_pauses` |
| An accepted job, a delivered result and a cancellation survive | `check_acceptance`, `check_final_states`, `check_listings` |
| A repeated submission creates one job | `check_acceptance`, `check_listings` |
| A woken leader, or an etcd member with an old or empty disk, gives no outdated answer | `check_final_states`, `check_saved_layers`, `check_tokens` |
| Nothing is accepted or confirmed without an etcd quorum | `check_quorum_losses` |
| The loss of the leader interrupts no job | `check_leader_losses` |
| A revocation survives, and another user cannot read a job | `check_tokens` |
| An acknowledged priority stays | `check_priorities` |
| A kept operator survives, exports the terms of `paulimesh export`, and extends to the points of the longer job | `check_kept_operators`, `check_identical_points` |
| A deleted job stays deleted, and its request id then runs the new text | `check_deletions`, `check_listings`, `check_identical_points` |
| A fault gives status 503 or no answer, never another error | `check_acceptance`, `check_kept_operators` |
| What ceb99fb stored opens, and its queued and running jobs go on, after a restart or a rolling upgrade | All checks, on a history that starts on ceb99fb |
| A light user starts within seconds | The night benchmark |
| The procedures of docs/operations.md work | By script, below |

Not checked here, only by the directed tests on one machine: the memory limit and refusals for memory or the index
ceiling, the order that priorities and fair share give, and the count of copies on the disks (`check_disk_audits`). Not
tried at all here: replacing the certificates, and clock skew. [operations.md](operations.md) has systemd and Slurm.

## First audit: method

Eight virtual machines of 2 cores, three of them with etcd and a coordinator, were started as in docs/operations.md. A
ninth ran two recorders for 400 s (385 s in the first run):

```sh
tests/cluster/batch_recorder.py night --cluster cluster.json --output batch.jsonl --seconds 400 --settle-seconds 400
tests/cluster/history_recorder.py --cluster cluster.json --output chain.jsonl --seconds 400 --settle-seconds 400 \
    --clients 4 --workers 8 --qubits 7 --repeat 100
tests/cluster/history_checker.py batch.jsonl intervals.jsonl    # and the same for chain.jsonl
```

`night` is the night batch of seed 1 and scale 0.3, submitted about once a minute. Some of its large jobs, and most chain
jobs, are spread over up to 8 workers and save every few layers. A power loss kills all processes without closing their
connections, and drops unsynced writes. Machines 0 to 2 have etcd. The disks were kept from one run to the next.

| Second | Fault |
|---|---|
| 16 | The leader is killed (interval `leader_loss`). All disks are copied for later |
| 30 | Machine 4 loses power for 5 s |
| 40, 51 | Machine 0 is paused for 7 s; then the leader is |
| 63 | Machine 2 is cut off for 10 s |
| 77, 91 | For 10 s each, machine 5 cannot send, and machine 1 cannot receive |
| 105 | Only the links from machine 3 to 4 and 6 fail, for 12 s |
| 120 | 5% loss, 2% duplicates, 5% reordering and 5-15 ms of delay everywhere, for 12 s |
| 134 | All disks are limited to 60 operations and 10 MiB a second, for 14 s |
| 154 | All machines lose power |
| 176 | Three sides with one etcd member each, for 12 s (`quorum_loss`, from 3 s after the cut) |
| 200 | Machine 1 loses power and returns with an empty disk |
| 218 | Five of the eight machines are cut off for 12 s |
| 236 | All workers are paused for 10 s (`outage`, from 4 s after the pause) |
| 256 | Machine 2 loses power and returns with its disk of second 16 |
| 272 | The disks of machines 0 and 5 are full for 12 s |
| 296 | Machine 6 loses power and returns with a changed byte in each data file above 1 KiB |
| 320, 331 | All lose power and machine 0 returns empty; all lose power again during the recovery |
| 365 | Machine 1 is destroyed, and a new one takes its name about 50 s later |

## First audit: outcome

The two fixes below, `check_quorum_losses` and `check_leader_losses` are the auditor's.

| Run | Commit | Jobs | Requests (unanswered) | Recoveries | Jobs seen saved, paused, refused | Violations |
|---|---|---|---|---|---|---|
| 1 | 3717400 | 1,633 | 31,948 (4,521) | 132 | 71, 28, 6 | `check_completion` |
| 2 | 1ce4607 | 1,658 | 29,024 (3,681) | 93 | 57, 12, 5 | none |
| 3 | 305a4da | 1,404 | 31,427 (4,002) | 128 | 60, 11, 13 | `check_leader_losses`, for 2 jobs |

In run 1 the destroyed machine was not replaced in time. Every job had ended, but the recorder sends each request to a
random coordinator and waits 5 s for a dead one, so its last reading of 1,574 results passed its deadline. The later runs
replace the machine, and change no limit.

No run had a wrong result, a lost job or a lost saved layer.

**The two violations of run 3** are fixed since a58faac (see [leader-change.md](leader-change.md)). Both jobs were shown as started but had no worker when the leader was killed, and
the new leader raised their `recovery_count`. One was a sweep between two runs; it computed two finished runs again, whose
outcomes had not been stored. The other waited to replay a refused step; the refusal is not stored, so it started again.
Both ended with the right points. From reading the code, `is_computing` stays set in the job's record when its last
attempt ends in `complete_run` or `handle_capacity_report`, and `adopt_attempt` skips replays. A fix must clear that flag
without one etcd write for each run of a sweep, and store the refusal.

Two other parts of the audit each found a defect:

1. **A job ran for ever.** In the night benchmark on one machine, the leader and a worker were killed while that worker
   was handing a run to another. The new leader saw a leaving member that did not report the attempt, and took it for one
   that had left. The joining member waited for its terms without end, and the job stayed `running`. Fixed in ccde5fb: a
   leaving member is lost unless the resize is complete. The first version of the test passed without the fix, since the
   model worker reports an interruption that a real one does not; it now checks the reason, and fails without the fix.
   The fix is tested against model workers; the timing has not been reproduced with real processes since.
2. **A rolling upgrade failed a job.** From 3717400 to 1ce4607 the layout of the messages between members had changed, and
   no version had. Members of both builds misread each other, and the job failed after three restarts ("a message names a
   lane that is not in the wave"). `resume` then gave the right points. Raising a constant would have left the next change
   just as exposed, so since 305a4da a worker reports a digest of the engine's sources, and all members of an attempt have
   the same. The cost: during an upgrade a job can use only the workers of one build.

## First audit: docs/operations.md

On four to six machines of one core, each step while a job of several workers ran:

| Procedure | Outcome |
|---|---|
| Start from one file; issue a token; submit as that user | Works |
| Add a worker; drain, stop, start and undrain one | The job moved without a restart; identical points |
| Upgrade in turn | Defect 2. Repeated with 305a4da and two workers of 3717400: no restart, identical points. In that repetition the job stayed on the newer workers; the unit test covers the other placements |
| Back up, submit a job, restore | The state of the backup returned, without the later job. The job of this step had already failed by defect 2; it resumed from the restored layer, with identical points |
| Move etcd and the coordinator to another machine; `forget` the old one | Works; the job restarted from saved layers |
| Two etcd machines lost; `--force-new-cluster` | Works; all jobs were kept, and the running one ended with identical points |
| Replace a machine under the same name | Second 365 of the schedule above |

## Second review of the first audit's fixes

The reviewer (a model) had written neither ccde5fb and 305a4da nor their tests. Each fix was also removed or inverted, to
see whether a test notices.

| Change | Mutation | Finding |
|---|---|---|
| ccde5fb: a leaving member is lost unless the resize is complete | Every silent leaving member has departed: `NewLeaderRestartsAMoveWhoseSourceRestarted` fails | Correct. Moving the condition out of `release_departed_members` changed no behaviour |
| | No silent leaving member has departed: only the new `DrainedJobCompletesItsMove` fails | That direction had no test |
| | | A member that stays in a resize without joiners, and has restarted, was given its order again and had to report the loss itself. It now counts as lost at once |
| fc73913: the test checks the recovery's reason | | Stricter, and needed: the model's interruption had hidden the fault |
| 305a4da: one source digest in each attempt | `can_join` ignores the digest, or all workers form one group: its test fails for each | Correct. Neither commit weakens an existing test |
| | | The digest omits `circuit`, `job` and `pauli`. What they may change is fixed by the arithmetic version and the file formats, so that stays |
| | | A job that fits no single build says that it waits for memory, and `workers` does not show the builds. docs/operations.md now says so; the message is unchanged |
| `check_quorum_losses`, `check_leader_losses` | `test_history_checker.py` plants a violation of each | Correct, but no test in the repository recorded a `leader_loss` interval, and results' `recovery_count` was ignored. Both are added |

The review also found a **wrong result** that the audit could not see, since its clients never delete a job. A job's id
follows from its request id, and workers cached a text for two seconds by id and revision. A job that reused the request
id of one just deleted therefore returned the deleted job's values. Revisions now start at the job's sequence number;
`test_request_id_of_a_deleted_job_runs_the_new_text` fails on ceb99fb.

## Second audit: method

It aims at what changed after ceb99fb: concurrent waves and striped connections, direct writes of checkpoint files,
pilots and preemption, the adoption of ended attempts, the fold cache, and batched archiving.

Eight virtual machines of 4 cores, three with etcd and a coordinator, had `"memory": "1200MiB"` so that runs are moved
and suspended for memory, and `--archive-threshold 512KiB` so that nearly every finished job is archived. A ninth ran
four recorders for 450 s, each checked by itself:

```sh
options="--cluster cluster.json --seconds 450 --settle-seconds 300"
tests/cluster/batch_recorder.py night $options --output batch.jsonl
tests/cluster/batch_recorder.py saves $options --output saves.jsonl
tests/cluster/history_recorder.py $options --output chain.jsonl --clients 4 --workers 8 --qubits 7 --repeat 100
tests/cluster/lifecycle_recorder.py $options --output lifecycle.jsonl --clients 3 --workers 6 --qubits 8 --repeat 30 \
    --request-timeout 10 --reuse-delay 130
```

`night` is the batch of seed 2 and scale 0.3, with **references from ceb99fb**; its largest operator has 3.3e7 terms.
`saves` has three of its large Hubbard jobs (4e6 to 7e6 terms), on two workers and with a save after every step. It was
added after run 4, in which no fault had hit a file that was large enough for direct writes. The daemons' logs were
also read, because a restart hides a failed accounting check or a crash from the clients.

**Schedule M (machines)** starts on ceb99fb. At second 35 all machines lose power, with jobs queued, running and
finished, and return with the new binary. The faults of the first audit follow, with these differences: the old disk is
the one that ceb99fb left; a worker's disk is erased during each of two power losses of all machines; a power loss is
timed to the write of a large file; and no machine is destroyed.

**Schedule P (processes)** starts on ceb99fb too, and upgrades the machines in turn without draining them. Then six
leaders are killed or paused for 6 s in one `leader_loss` interval. From then on, one of these follows every 9 s:

| Fault | Aimed at |
|---|---|
| Up to three workers are killed, or paused for 1-4 s, once they write a file above 9 MiB | Direct writes |
| Two busy one-way data connections are reset, or their packets are dropped for 40 s while the others work | Stripes and waves |
| The leader is killed, and a worker within 4 s | Adoption, archiving |
| The leader is killed, and its successor within 0.5 s of its election | Adoption of ended attempts |
| A worker is drained, and the leader is killed 1-1.5 s later | Adoption of moves |
| A worker is paused for 1-5 s | Both sides of the worker timeout |

**Schedule R (random)** has the faults of that table and, about every 15 s, a power loss of one machine, of the three
etcd machines or of the other five, a partition or a pause. Its workers have 800 MiB.

## Second audit: outcome

| Run | Schedule | Commit | Jobs | Requests (unanswered) | Recoveries | Violations |
|---|---|---|---|---|---|---|
| 4 | M | 777d52c | 2,549 | 52,946 (4,599) | 129 | none |
| 5 | P | 777d52c | 2,902 | 51,877 (1,002) | 145 | 6 jobs, all while ceb99fb led |
| 6 | R | 4f30407 | 2,462 | 66,332 (6,317) | 526 | 1 export with status 500 |
| 7 | M | c99ebaa | 2,411 | 60,909 (5,021) | 171 | none |
| 8 | P | c99ebaa | 2,577 | 62,968 (1,278) | 118 | none |
| 9 | M | c1635ad | 2,463 | 51,325 (4,181) | 250 | none |
| 10 | P | c1635ad | 2,686 | 57,188 (1,092) | 131 | none |

An extended job counts twice. c1635ad has the sources of the final commit; schedule R was not repeated on it. In runs 7
and 9, 6 and 10 workers were stopped inside a large write before the power loss. At the change of binary, run 7 had 82
queued and 5 running jobs, and run 9 only 10 running ones. The logs of runs 6 to 10 show no failed accounting check. In runs
7 to 10, five jobs showed no progress for 21-30 s; all were large, and ended with the right points.

1. **An export failed with status 500** if both holders of a file had crashed and the leader had not noticed yet. Clients
   retry only 503. Seeds 208 and 236 of the new lifecycle test showed it too. Fixed in 2ac5f98, with a test that fails
   without the fix.
2. **Run 5 showed the known fault of ceb99fb** with the request id of a deleted job: one wrong result, and five failed
   jobs whose members had cached different texts. All were submitted while a coordinator of ceb99fb led, and none followed
   after it. The fix is in the coordinator, so it protects a cluster from the first upgraded leader on. Later
   runs reuse ids only after the upgrade (`--reuse-delay`). The lifecycle test fails on ceb99fb for the same reason, which
   shows that the new checks can fail.

At the end of run 6 one etcd machine vanished unplanned, and was replaced by an empty one; every result was still read.
Its logs were lost, so the cause is unknown. On the other machines no daemon had exceeded 583 MiB.

## Second audit: seeded faults on one machine

`PAULIMESH_FAULT_SEEDS=0:200 pytest -n 10 tests/cluster/test_seeded_faults.py` runs 200 histories and 50 lifecycle histories.

| Commit | Passed | Note |
|---|---|---|
| c99ebaa | 248 of 250 | Seed 134 and lifecycle seed 76 ended in the injector, not in a check |
| c1635ad | 250 of 250 | |

In both failures the injector's own read of the manifests, sent directly to one etcd member just after members had been
paused, got status 503. The checker found no violation in the two histories. c1635ad repeats that read; the workload,
seeds, faults and checks are unchanged. A second reader, who wrote neither, checked that test change and
the fix 2ac5f98: the read repeats only on 503 and still has a timeout, and the fix changes only the status of an export
that had failed. The new recorder and checks (f4b5e6a) have had a second reader too.

The scripts that injected schedules M, P and R depend on the test machines and are not in the repository.
