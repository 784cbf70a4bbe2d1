# Bug 820: a restarting worker prevented all progress

**Symptom.** One of a job's five workers was killed every 12 s and restarted. After 108 s no layer was saved, and the job was
`running` without a message.

**Cause.** Each attempt included that worker again, and waited the default 20 s for its first save. Passing the highest step by
chance reset the count of interruptions.

**Fix.** Three changes, each of which has its own test:

| Change | Effect by itself |
|---|---|
| A plan carries the time for which the last attempt had computed. The next save is due after Young's interval for that time, kept between a quarter and a half of it | The script has a saved layer after one kill. The interval grows with the attempt's age, and adds under 15 saves to a run of 10,000 s |
| A worker that is lost three times in ten minutes, and interrupts a spread run, gets no attempts for four of its mean intervals. Each further loss extends that | In the simulation, ten kills cost three recoveries instead of ten |
| Only a committed save resets the count of interruptions | From the third, the status names the cause; the fifth pauses the job |

The exclusion does not start if the run needs the worker's memory, and ends if a job pauses for memory or workers. Planned stops
and crashes by a job do not count.

**Rejected.** The existing isolation, with its 10 to 160 s: it also stops copies, and its first 10 s end before the next kill.
Pausing a run that does not fit without the worker, since early saves let it advance.

**Wrong guess.** The first version also excluded a worker after interruptions of runs on one worker, and showed it as `isolated`.
`stale_zero_missing_copies_at_return.py` replaces disks 40 times in a row, and then waited over 60 s for the state `up`. An excluded
worker stores files as usual, so it now stays `up` and has a message.

**Tests.** `tests/faults/recovery/restarting_worker_prevents_all_progress.py`, `unstable_workers_test.cc`, `save_schedule_test.cc`.
