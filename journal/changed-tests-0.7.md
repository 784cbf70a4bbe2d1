# Review of the changed tests of 0.7.0

A model that wrote none of these changes read every change to an existing test or harness after the commit
"Add release 0.7.0: term budgets, the layer rule and correlators", up to
"Drain real workers that hold files without a record (bug 1019)".

[Steadiness of the tests](ci-steadiness.md#changed-tests) and the bug files have the authors' reasons.
It reverted no fix itself, and ran no sanitizer build. All runs used four processors of a machine with a load average of 110 to 150.

## Verdicts

| Change | Verdict |
|---|---|
| `api_retries.py` in the five cluster classes | As strict. A submission has a `request_id` before its first attempt, and no script that gains one has ids as its subject. A repeated `POST /v1/tokens` without a token can leave a second token, as before |
| Retries of etcd requests in `tests/cluster` | As strict. Transactions, compactions, revocations and transfers are not repeated, and no test adds or removes a member this way |
| Status 404 for a deletion and 200 for a submission (bugs 1, 33, 110 and 193) | As strict. They are accepted for a first attempt too, but the verdict then needs the deletion's effect. A retry of over 10 s would hide bug 110 in that one run |
| `list_unreadable_results` waits 30 s instead of 5 s; longer last reads in seven scripts | As strict for lost data. Where an outage is the subject, another check has its unchanged limit, or the call keeps 5 s |
| A repeated request while the refusal has another cause | As strict: a success fails at once |
| `wait_for_leader`, and the waits for a Raft leader, an exit or a stop; paused members for bit flips | Only the setup changes |
| Bugs 25, 47, 113 and 437; the workers that `slow_down_workers` pauses | As strict: the same workloads, verdicts and limits |
| Bug 121 | As strict: the choice of the stalled save precedes the timed interval |
| Bug 320 | As strict. Its job needs about 90 processor seconds, so it also outlasts two batches on a fast machine |
| Bug 509, the failure summaries, `test_slurm_script.py`, and added test cases | Stricter, or without effect on a verdict |
| Bug 1021's expected failure became a fault script | Stricter: it also restores the operator |
| `CorrectionBitsTest` clears `sampled_values` | As strict: the compared run has no corrections, and so no samples |
| `split_isolates_too_many_workers` cuts all links at once | As strict for bug 120, but **the earlier form could also meet a fault of the product**; see below |
| `test_gibbs_states.py` | **Weaker**, since bug 1124's fix refuses the earlier temperatures. The attraction keeps its limit of 0.09 at beta 0.5 instead of 1.5, and has 0.25 at beta 1. The refusal for cancelling signs is still in the code, and has no test |

## A gradual split

With one direction of one link cut each second, the job stayed `paused` for 30 s after the complete split in 3 of 4 runs, while the three
workers of the larger side were isolated in turn. In 2 of 3 further runs it stayed so for all 60 s. Two runs that cut all links at once passed.

The cause is inferred from `list_minority_workers`. The first failed link isolates a worker of the later larger side. The next attempt has two members on each
side, so the probes give no majority, and the count of failed links isolates another such worker.

## New tests that run in CI

| Test | Mistake | Change |
|---|---|---|
| Bug 1021's script | Its extension ended within 0.5 s, so a delayed `cancel` failed in 3 of 3 runs. With 3 s between the two disk replacements, no data was lost | A job that stays active, and both disks are erased before a start. It passes with delays of up to 6 s, and fails on a build without the fix |
| `test_files_of_a_failed_backup_are_deleted_before_the_next_downloads` | One `backup --timeout 1`, which a stall ends before the deletion | It repeats the command until a download fails, and then asserts once |
| `test_member_whose_files_were_replaced_is_not_adopted` | It starts from a copy of a running member's files | It pauses the member for the copy |
| `real_slurm.py` | Each worker had a thread for every processor. Outside pytest, the overlay on `/etc` and `slurmctld` stayed on the host | Four processors, and private namespaces |

The last three mistakes were found by reading, and were not seen to fail.

The new cluster tests ran 1 to 14 times each, and the other new fault scripts of CI 1 to 4 times, without an unexpected result. Bug 1017's script failed
on a build without its fix. With the fix and 256 allocator arenas, as on 32 processors, the coordinator used 2 of its 6 GiB of address space.
