# Bug 150: accepted etcd versions have upstream bugs

**Symptom.** A model tester found it. It was found by reading etcd's changelogs.

**Cause.** Forced starts drop entries, keep learners or brick a member; an untracked learner is promoted; defragmenting
during a snapshot corrupts data. All members were defragmented at once.

**Fix.** The launcher avoids those paths, since a higher minimum would exclude Debian's etcd. It does its own forced
start and checks learners itself (bug 1), and reads promotions from snapshots and the log. Members are defragmented in
turn, each after a linearizable read through it.

**Tests.** test_etcd_storage.py and test_etcd_membership.py cover these paths. None shows an upstream bug.
`test_slow_syncs_keep_the_leader_and_report_no_lost_quorum` is an expected failure with etcd 3.5 and later. It is not
strict, since the leader stays in some runs.

**The change of leader** had two causes. The losers of an election left their leases to expire 4 s later. With slow syncs
each expiry blocked etcd's renewals for 2.4 s, and two in a row outlasted the leader's lease. A loser now revokes its lease at
once, unless its reads are slow (`test_losers_of_an_election_revoke_their_leases`). The other cause is open: the 4 s lease can
still expire before the key has moved to the long one. The table has the failures of the test with slow syncs, on a busy machine.

| Version of paulimesh | etcd 3.4.23 | 3.5.16 | 3.5.30 |
|---|---|---|---|
| 0.5.0 | | 5 of 12 | 3 of 6 |
| 0.5.0, with the syncs delayed only after those expiries | | 0 of 10 | |
| With the revocation | 0 of 20 | 0 of 10 | 1 of 20 |
| Overlapping renewals every 0.4 s, rejected | | 3 of 8 | |
| Both | | | 11 of 20, of which 10 were one batch at a load average of about 200 |

**`--heartbeat-interval=500` was tried, and rejected.** By its source, etcd from 3.5.16 on makes a linearizable read in a renewal
once it has missed three heartbeats, so a longer interval should spare slow disks that read. It made no measurable
difference. The runs alternated, at a load average above 100; a renewal was timed beside one writer, with syncs of 1.2 s.

| etcd | Heartbeat in ms | Failures of the test | Median renewal in s, in each of 3 or 4 runs |
|---|---|---|---|
| 3.4.23 | 100 | | 2.30-2.33 |
| 3.5.16 | 100 | 0 of 14 | 2.30-2.31 |
| 3.5.16 | 500 | 1 of 14, with a change of leader | 2.30 |
| 3.5.30 | 100 | 0 of 14 | 2.30 |
| 3.5.30 | 500 | 1 of 14, with a response that named the quorum | 2.30 |

So a renewal takes about two syncs in 3.4 too. With two writers from the cluster's start on, the longest renewals of three
runs were 2.7-3.6 s with 3.4.23, 3.2-9.0 s with 3.5.16, and 4.8-5.6 s with that and the longer interval: still above the 4 s lease.

**Cost.** **Partly open:** the change of leader with 3.5 is rare, but not fixed, and CI has only 3.4.23. etcd 3.6 and later
were not run, and are refused.

| Source | Versions | Result |
|---|---|---|
| Debian 12 | 3.4.23 | all tests run with it |
| Debian 13 | 3.5.16 | 95 of 96 system tests of etcd, deployments, the control plane and stored formats passed, and 45 of 46 scripts of `tests/faults/operations`. The failures were bug 279, and `test_slow_syncs_keep_the_leader_and_report_no_lost_quorum`: the [leader changed once](etcd-damage.md#slow-syncs), which is open |
| Debian testing and unstable; experimental and the backports for 13 have no etcd | 3.5.30 | With 0.5.0, 60 of the 61 tests of `test_deployment.py`, `test_etcd_*.py` and `test_live_etcd_damage.py` passed, and all 48 scripts of `tests/faults/operations` other than those of Slurm and the large batch. The failure was that change of leader |
| conda-forge | 21 from 3.1.12 to 3.4.16 | all are below the minimum of 3.4.22. 3.4.16 was installed, and `cluster up` refused it with the remedy |

No test can show this gap without such a build. Run `tests/cluster/test_etcd_*.py` with the program first in `PATH` before
using another version, above all the forced starts: the launcher reads and writes etcd's files itself.
