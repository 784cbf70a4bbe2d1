# A change of leader that repeats no work

## Problem

Running jobs have to carry on while the leader changes. In the audit ([promise-audit.md](promise-audit.md)), two jobs that
were between attempts counted a recovery and computed again. With ceb99fb, killing the leader during a sweep of 300 points
started 14 runs twice. The causes:

1. A record's `is_computing` told a new leader to expect an attempt, although none exists between two runs, or while the
   first order is on its way.
2. The leader dropped a finished attempt at once, and stored its outcome up to several seconds later. Only runs longer than
   that interval stayed on their workers, and those were dropped when the write was queued, not when it was durable.
3. The refusal that a replay belongs to existed only in the leader's memory. So did a finished run that waited for the
   second copy of its operator, and a suspended run's last save.
4. A starting attempt gave up fetching its job's text after 10 s, which a request to a paused leader uses up.

## Options

| Option | Verdict |
|---|---|
| Store each outcome and each change of `is_computing` at once | One etcd write for each run, at up to 2,000 runs a second, and a window remains before each write is durable |
| Keep every finished attempt in the desired state until it is stored | Every heartbeat and poll lists all of them, which is quadratic in a sweep of small points |
| The worker keeps final reports, and sends them only when it registers | Chosen. A heartbeat gains one job id and one count for each job with unsaved runs |

The first two were estimated, not built. With the third, a new leader adopts an ended attempt like a running one and
repeats the last leader's decision on its report, so results, refusals, suspensions and kept operators need no separate
paths. The replay's plan carries the refusal. A job without an attempt counts a recovery only if some worker has restarted
or is missing; that can still count one too many when the leader and an unrelated worker are lost together.

A worker releases reports by a count of leading saved runs. One slow early run therefore keeps the later results of its job
in the workers' memory, as they are in the leader's.

An adopted attempt used to count as alone on its workers from step 2 on. A lack of memory during the change of leader
could then refuse a job that only shared its worker. It now counts as having shared them up to its reported step.

## Tests

`adoption_test.cc` replaces the leader after every tick of five scenarios on model workers. The last orders reach all
workers, all but one, or none, and the last writes are durable or not. No recovery may be counted, and the number of
computed steps must equal that of an undisturbed run.

| Part of the fix that is removed | Scenarios that fail, of 5 |
|---|---|
| Final reports in the registration | 5 |
| A recovery only after a lost worker | 4 |
| The refusal in the plan | 1 |

The first version began at the second tick, and passed without the second part: only the first order can be missing while
no worker has a report. With real processes, `test_leader_crash_repeats_no_run_of_a_sweep` fails on ceb99fb.
`test_leader_losses_under_load_interrupt_no_job` kills and pauses leaders under the recorder's load. It passed its one run
on ceb99fb, so it is a check of the promise and no reproduction. Cause 4 has no test that forces its timing.
