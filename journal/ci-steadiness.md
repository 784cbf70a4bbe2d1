# Steadiness of the tests

## Problem

The script of bug 11 failed once in CI, after two complete local runs had passed. The report had only `assert 1 == 0`, so the
cause of that one failure is not proven. The assertion of a fault script now has its last five lines.

The runs below used four processors of a machine whose load average was 40 to 240.

## Bug 11's script

| Condition | Runs | Failures |
|---|---|---|
| 12 at a time | 67 | 0 |
| 8 at a time, on a disk that is frozen for up to 5 s about every 8 s | 24 | 6, all a `POST /v1/tokens` without status 201 |
| Only its start and nine such requests, 4 at a time beside 7 other scripts | 42 | 1: status 503 for the first requests |
| Only the damaged member responds to the next leader | 3 | 3: a token is missing ([bug 620](bug-620-damaged-member-responds-alone.md)) |
| One intact member does not respond | 3 | 0 |

There were two causes.

1. **The script sent 70 requests without a retry, directly after the start.** In the failure whose logs were read, etcd was slow
   while the first leader loaded its state. The leader moved to the long lease, and answered 503 meanwhile, as
   [designed](etcd-damage.md#slow-syncs). This is the probable cause in CI, since load alone triggers it.
2. **Bug 620**, in the product. It needs two members that are silent for 2 s.

With bug 11's fix reverted, the new script failed in 2 of 2 runs. It issues its tokens with the command, which retries. It waits for the key in the database and for the next
election, instead of sleeping for 1 s and 6 s. Before, it would have passed if the key had not yet been in the database.

My first guess was that compilers delay the `fsync` calls of the tests. A wrapper that gave the tests an ext4 file system in
memory worked, but was not kept: on the shared disk the longest `fdatasync` in 25 minutes took 99 ms, also while 2.9 GB were written and deleted.

## Other causes

| Script or helper | Cause | Known from | Change |
|---|---|---|---|
| Bug 111 | On a slow machine the first file is a periodic save, so the limit for the copy included the rest of the computation | An earlier log | The limit starts at the final save |
| Bug 118 | The job of its setup took over 120 s | An earlier log | It waits while the job advances |
| Bug 124, both | Limits of 60 and 200 s on jobs whose duration is not the subject | [Earlier runs](ci-graph.md) | The same |
| Bug 124, planner | 48 workers on few processors exceed the link and worker timeouts, and the run restarts without end | Run 1 | Both timeouts are 30 s |
| Bug 122, and `run_job` | A limit of 100 s on the reference job | Run 1 | It waits while the job advances |
| Bug 432 | The proxy ran commands and a whole job within the client's 20 s for retries | An earlier log | `--timeout 120`, and a request instead of a command |
| `restart_process`, used by bugs 111, 118, 234 and others | The restarted worker was in the script's autogroup, where its compute threads have nice 5 to 12. A job of 1 s had done a third after 62 s | Run 1 | It has its own session, as after `cluster up` |
| Bugs 38 and 167 | Limits of 120 and 180 s on jobs whose duration is not the subject | Run 1 | They wait while the job advances |
| Bug 56 | It polls for a file that exists briefly, within 30 s of computation | Reading | Up to five jobs until it sees one |
| Bug 104 | A crash 0.5 s after the order may precede the attempt | Reading | It waits for the worker's event |
| `LocalCluster.call_api` | No retry after status 503 | Reading | Retries, with request ids and chosen tokens |
| `kill_machines`, `restart_worker` | `umount`, `rmtree` or `cluster up` followed SIGKILL at once or after a fixed sleep | Reading | They wait for the exit |
| `flip_bits` | etcd may not have committed the record yet | Reading | It waits for the record |
| All scripts | Each daemon is an autogroup, while the scripts and their commands shared that of make | Reading | Each script has its own session |
| `test_losers_of_an_election_revoke_their_leases` | It revoked a lease that the leader had just left, and waited for an election | Run 2 | It repeats the trial |
| `test_learner_with_an_excess_revision_joins_again` | Appending 15,200 log entries outlasted the 120 s of `cluster up` | Run 2 | `--timeout 330` |
| Cluster tests that ask one coordinator, or read etcd | No retry after status 503 | Reading | Retries |
| `test_crashing_job.py` | The signal may precede the attempt | Reading | It waits for the worker's event |

The two slow `diverged_member_*` scripts passed in 256 and 343 s. They need 286 and 467 processor seconds, which explains their
timeouts on a full machine.

## Runs

| Run | Tests | Runs | Failures |
|---|---|---|---|
| 1 | 235 of the about 240 scripts of the shared stage that start a cluster, 7 at a time, with TMPDIR in memory | 237 | 11, beside 3 expected ones |
| 2 | 94 cluster tests, mostly of etcd's faults, 5 at a time beside run 1 | 94 | 2 |
| 3 | After the changes: the failures of both, the scripts that run 1 had left out, and some that restart daemons | 31 | 0, beside 1 expected one |
| 4 | The scripts of bugs 11 and 620, 8 at a time | 32 | 0 |

Run 3 had a lower load than the end of run 1, so it does not prove the causes. The daemons' logs were read for bugs 124,
167 and 197. The scripts of bugs 112, 196, 298, 310 and 361 restart daemons, and I assume the same cause as
for bug 197. In bug 375's, `result --partial` took over 120 s, for an unknown reason. The other cluster tests were read but
not run, except those of Slurm and backups, which were neither. Of the fault scripts, those with a `sleep` were read.

## Processor time

| Option | Measured alone | Decision |
|---|---|---|
| `-ffile-prefix-map` in the sanitizer builds | `base_test` under ASan in a second checkout: 1.7 s instead of 34 s | Adopted. It gains nothing with an empty cache |
| `-no-pie` under ASan | `paulimesh --version`: 0.13 to 0.18 s instead of 0.24 to 0.30 s, and 207 instead of 288 MB | Adopted |
| No coordinator simulations under TSan, since they have one thread | They were 12% of the elapsed time of its compute tests, and 12% of its compilations | Adopted |
| No benchmarks in the sanitizer builds, where nothing runs them | 1% of the compilations | Adopted |
| `-fsanitize-undefined-trap-on-error` | One batch: 34 instead of 38 s, and 31 kB of data instead of 2.1 MB | Rejected: GCC then omits the `vptr` check |
| gold instead of ld | 3.5 instead of 5.8 s for one executable | Not adopted: too small |
| A precompiled header for clang-tidy that also instantiates common JSON calls | One source: 10.5 instead of 12.6 s | Rejected |
| clang-tidy on unity batches, and each source parsed without the headers' function bodies | Parsing without bodies takes 1.9 to 3.3 s, against a mean of 6.1 s now | Not built: I estimate a gain of 20% |

The longest compute tests spend their time in instrumented kernels, and under TSan 78% in its runtime. Only smaller operators would
shorten them. The target of 20 minutes is not reached.

## Withdrawn

The second reader judged the stall limits, the timeouts of bug 124 and the retry in `test_unlinked_etcd_files.py` to be looser than
the originals, so the originals were restored; see [the audit](audit-0.7.0.md).

## Slow syncs under load

`test_slow_syncs_keep_the_leader_and_report_no_lost_quorum` saw a second election once, at a load average of about 150. Its logs were gone, so
the cause is inferred: `strace` stops etcd at every system call, and ran in the autogroup of make, which each fault script now
outweighs. The tracer has a session of its own, and the test runs in the last phase. Its delays and assertions are unchanged.

In the same run, `test_git_url` failed because `cmake --version` timed out under the idle policy. The packaging stage now has the normal one.

## Autogroups of the other tests

Each fault script and each daemon has the scheduler weight of the whole session of make. So while bug 124's 48 workers compute, the commands
of 16 pytest workers and the unit tests share a 49th of the machine. Each pytest worker and each unit test now has its own session.
The packaging tests run in a worker for that reason. Compilers and compute tests stay in the session of make.

The table has the seconds of 28 command-line tests, 6 at a time on six processors, in alternating runs. The session of pytest also had eight busy
loops under `SCHED_IDLE`, in place of compilers. The machine's load average was 70 to 90.

| Busy loops with their own sessions | One session | A session for each worker |
|---|---|---|
| 0 | 6.5, 6.1, 6.6 | 5.8, 6.5, 6.1 |
| 9 | 24.3, 24.0, 24.5 | 13.9, 16.7, 18.0 |

With 9 tests of about 1 s together, 3 at a time, the sessions cost 0.1 to 0.2 s without the loops, and saved 0.5 to 2.1 s of 7 to 8 with them.
The cost is that compilers no longer yield completely to these tests, and that fault scripts get less of a full machine.
After SIGINT, pytest ended its worker within 6 s, and the test's cleanup ran. A unit test runs to its end.

**Rejected:** a `nice` value for the autogroup of make. It would outlast the run in the user's terminal, and delay pytest's controllers.

This does not reduce the 590 processor minutes, and no whole run was timed with it.

## Bug 109's script, and serial phases

`abandoned_export_blocks_other_exports.py` failed once in CI, after two complete local runs had passed. One of its two setup jobs did not succeed, and the stage's
times suggest that it hung for the 300 s of its limit. No log was kept. **The cause is not proven.**

| Attempt to reproduce it | Runs | Failures |
|---|---|---|
| Fresh clusters, 30 at a time on 7 processors | about 120 | 0 |
| Fresh clusters whose daemons are stopped at random for up to 8 s | 60, and over 400 with smaller jobs | 0 |
| Pairs of jobs on running clusters; under ASan and TSan | 1,412; 173 | 0 |
| Delayed locks, sockets, thread starts, syncs and renames | 104 | 0 |
| One failed `pthread_create` | 3 cases | 3: [bug 920](bug-920-failed-thread-creation-deadlocks.md), with the same symptom |

Bug 920 is fixed, but nothing shows that a thread creation failed in CI: a later run had at most 7,800 of 32,768 threads. My other guesses were a signal to a reused process id, of
which there are up to 1,700 a second, and another instruction set. No test signals a stale id, and the job passes with AVX2.

Three changes followed.

- A failed script keeps its daemons' logs, and that assertion names the job's state.
- `make test` has serial phases again, so that no test with a timeout shares the machine with clang-tidy and the compute tests. No script's limits or workload changed, but
  the scripts see less incidental load. The single graph took 18 to 22 minutes, and the phases take about 30. Three of three CI runs with the graph had failed, two of them on one script each.
- Bug 124's script with 48 workers runs alone. It takes 10 s there, and missed its 200 s on seven loaded processors.

Before the first complete run, 304 fault scripts ran twice on seven loaded processors, and only that one failed, once.

## Second review of all scripts

CI then refused a fourth submission for bug 320's script. A model's study of 0.6.0, with over 1,300 runs, had named five kinds of mistake.
I read every fault script that CI runs, except those of `connectors`, `engine` and `physics`, and the tests of `tests/cluster` except
those of backups and the history checker. Of the slow scripts I only searched the requests.

| Kind | State in 0.7.0 | Change |
|---|---|---|
| 1. One request, although status 503 is allowed | `LocalCluster.call_api` had retries | All five cluster classes share `api_retries.py`, which also gives each submission a `request_id`, so that a retry creates no second job. Requests to etcd and searches for a leader outlast an election |
| 2. A precondition that depends on the machine's speed | Open | They pause or slow the workers, or wait for the precondition; see the last table |
| 3. Starvation in one autogroup | Fixed, except the supervisors of `NamespaceCluster` | They have their own sessions |
| 4. A sleep, then one check | Open | Only bug 437's sleep could fail a correct product. The others that the study lists precede a check that nothing has happened, or a request that waits |
| 5. A write to a running etcd's database | Open | Both `flip_bits` pause the member, and wait until all its threads have stopped |

### Runs

All used five processors of a machine whose load average was 100 to 210. No run was idle.

| Run | Tests | Failures |
|---|---|---|
| Cluster scripts, 10 at a time, on a disk frozen for up to 5 s every 1 to 8 s. About 200 ran with the new harness | 260 | 5, beside 2 expected ones |
| `tests/cluster`, 8 at a time, with the same stalls | 353 | 1 |
| Scripts that must act before a job ends, with 0.5 s before each request and command | 22 | 1 |
| Cluster tests that must do so, with 1 s before each kill | 37 | 0 |
| The 14 of those that now slow their workers, with 0 and 3 s before each kill | 28 | 0 |
| After the changes: `tests/faults` without stalls, except `connectors`, `engine`, `physics`, the exclusive script and seven long ones | 276 | 0, beside 1 expected one |
| After the changes: the changed and new files of `tests/cluster` but two, with stalls | 112 | 3, beside 4 expected ones |

| Test | Cause | At fault | Change |
|---|---|---|---|
| Bug 580 | `backup --timeout 1` met a stall, and named that instead of `--exclude` | The test, kind 1 | The default timeout |
| `test_damaged_key_that_reaches_a_lagging_member_is_restored` | The Raft leader changed during the 12,000 writes, so the bit flipped on a follower | The test, kind 2 | It finds the leader after the writes |
| `split_isolates_too_many_workers` | The delays spread its 24 cuts over 12 s. The leader then isolated only workers of the larger side for 30 s | The test, whose subject is one split; also the product, whose cause I did not examine | One command cuts all links |
| `changed_hosts_destroy_etcd` | The first quorum took 15 s under stalls, and the limit for all members is 25 s. Without stalls all took 11 s. The script had deleted two machines' logs, so a remainder of bug 800 is not excluded | A stated limit | It prints the time, and saves the logs first |
| `large_job_starves_behind_priorities` | Its short jobs of 0.3 processor seconds took several times as long, and filled the cluster | Starved processors | None. I first derived the arrival rate from one measured job, and it failed again, since the load changed later. A rate that follows the backlog would weaken the workload |
| `cached_job_file_causes_refusal` | The job reached its peak after 2.3 to 3.7 s, and must within 2 s. With less load it took 0.3 to 0.4 s | Starved processors | None |
| `client_waits_an_hour_on_lost_connection` | The submission exceeded the limit of 50 s. With less load it took 27 s. I infer that its parse was starved | A stated limit | None |
| `test_slow_syncs_keep_the_leader_and_report_no_lost_quorum` | A second election, with stalls of up to 5 s on top of its delay of 1.2 s | A stated limit | None |
| Two cases of `test_moved_directories.py` | I ran them on an executable from before their fix. With the right one they passed 48 of 48 runs, half of them with stalls | My measurement | None |

**Bug 109's script.** With 12 MiB of free disk it gives CI's symptom: the job is `paused` at its final save for all 300 s, and the
assertion fails. Another CI run had a full disk, so that is my best guess, and still unproven. Against it, such a disk should
have failed other scripts too. The assertion now names the job's state and message, the workers, exited daemons and the free space.

**Still dependent on timing.** Bug 582's script has 2.2 to 2.4 s, on the loaded machine, to stop the coordinator. A longer job would
use up its limit of 40 s. `large_job_starves_behind_priorities`, `cached_job_file_causes_refusal` and `client_waits_an_hour_on_lost_connection` need processors that are not oversubscribed.

### The summary of a failure

`conftest.py` writes each failure's message, the free disk space and the last 12 distinct events of its daemons. `make test` ends with the
first three, within 4 kB; `tests/repository/test_failure_summary.py` checks that. All cluster classes now keep their logs, from before
`cluster down`. A script that exceeds its 1,200 s gets SIGINT, and so prints where it hung. `make test` already checked the disk space first.

### Changed tests

"Reverted" counts the failing runs on a build without that bug's fix. For bugs 25, 113 and 121 I rewrote the faulty behavior by hand.

| Test | Change | Why it is as strict | Reverted |
|---|---|---|---|
| Bug 320 | 300 points, whose results together fit etcd, instead of 50,000 | The same verdict and limit. A batch on the worker now fails a precondition | 2 of 2 |
| Bug 437 | It waits for the batch in etcd instead of 12 s | The same verdict; the leader changes sooner | 2 of 2 |
| Bug 47 | The workers are paused during `resume` | The same request on the same saved layer | 2 of 2 |
| Bug 25 | The other workers are paused while the first disk is replaced | The second upload is now certain to be in progress | 1 of 1 |
| Bug 113 | The worker is paused while its links are cut | The same limit, from the cut on | 1 of 1 |
| Bug 121 | If the save before the stalled one cost over 2.5 s, it stalls a later one | The same limit. That choice precedes the verdict, and two costly saves rightly lengthen the interval | 1 of 1 |
| Bug 509 | Open became fixed | Stricter | |
| Bug 1000, and all users of `flip_bits` | The member is paused during the flip | The same bits flip | |
| The tests of a killed worker for correlators, pulses, site maps, thermal states, noisy gradients and the night's families | The release build's workers run a tenth of the time until the kill. Most jobs had ended 0.7 to 3 s after their first save | The same jobs and assertions | |
| `split_isolates_too_many_workers` | All links are cut at once | The same split. A gradual one is not its subject | |
| Bug 165 | It chooses the damaged member after the writes | It is the Raft leader, as before, without a precondition | |
| `test_damaged_key_that_reaches_a_lagging_member_is_restored` | The same | The same | |
| The default of `list_unreadable_results` | 30 s instead of 5 s | Lost data stays unreadable. The nine scripts that expect an error, or whose limit on an outage included those 5 s, keep them | |
| Bugs 9, 580 and 581; `archive_moves_results_to_drained_workers`, `failed_disk_keeps_counting_as_copy`, `scrub_error_skips_remaining_files`, `unverified_copies_count_after_restart` | The default retries for a last read, instead of 1 to 10 s | Their subject is a permanent loss or refusal | |
| About 24 scripts with single requests for a setup step, a leader or a last read | Retries. A retried deletion may get 404, and a retried submission 200 | The same assertions on the definite response. Tests of availability, such as `slow_exports_block_other_users` and `test_unlinked_etcd_files.py`, keep their single requests | |
| Bugs 194 and 508; `test_write_that_etcd_never_accepts_blocks_no_later_one`, `test_export_is_unavailable_while_the_holders_are_down`, `test_local_cluster_is_created_after_a_failed_start_but_not_after_the_loss_of_its_data` | They repeat a request that is refused for another cause than the expected one | Any success still fails at once, and the message is still required | |
| `stale_zero_missing_copies_at_return`, `both_copies_are_in_one_rack`, `lost_result_is_never_reported` | A poll treats an error as "not yet" | The same timeouts | |
| `delayed_heartbeat_causes_refusal` | It asks for the current leader, and retries the cancellation | The same outage | |
| Three scripts that kill a daemon and then run a command; `pause_processes` | They wait for the exit or the stop | Only the setup changes | |

## Full runs after the second review

Three runs of `.ci/run` were stopped in their first phase, without a failed test. Two shared the machine with a load average of over 120,
where the stages of the idle policy hardly advance. The third had a line that was too long.

Under that load, the release build then passed 1,609 system tests, 690 Python tests and the 370 fault scripts of the shared stage.

`result_written_below_mount_point_is_lost.py` failed in one of four other runs. Its pattern also matched an attempt's file, so it killed a worker
before the stored result had been copied above the mount, which is the known limit of bug 234. With the pattern of the stored result, six of six passed.

On an Intel Xeon, ThreadSanitizer's compute tests took 8,981 processor seconds, against 2,765 in an earlier run on another machine. There
`test_trotter_error_is_near_the_true_one[2]` ran for over 477 s of the 600 s after which the harness of `tests/local` ends a command. It takes
5.5 s in the release build, before and after this release's fixes, and its duration is not its subject. That limit is now 1,800 s.

The first complete run took 3,273 s there, and had one failure. The script of bug 145 starts the executable as another user, who could not enter the
clone's parent directory of mode 0700. It now starts a copy in its temporary directory.
