# Bug 150: accepted etcd versions have upstream bugs

**Symptom.** A model tester found it. It was found by reading etcd's changelogs.

**Cause.** Forced starts drop entries, keep learners or brick a member; an untracked learner is promoted; defragmenting
during a snapshot corrupts data. All members were defragmented at once.

**Fix.** The launcher avoids those paths, since a higher minimum would exclude Debian's etcd. It does its own forced
start and checks learners itself (bug 1), and reads promotions from snapshots and the log. Members are defragmented in
turn, each after a linearizable read through it.

**Tests.** test_etcd_storage.py and test_etcd_membership.py cover these paths. None shows an upstream bug.

**Cost.** **Partly open:** only 3.4.23 was run, since no later build was available. A promotion that etcd before 3.5.20
did not store can still affect a direct upgrade to 3.6.

| Source | Versions | Result |
|---|---|---|
| Debian 12 | 3.4.23 | all tests run with it |
| conda-forge | 21 from 3.1.12 to 3.4.16 | all are below the minimum of 3.4.22. 3.4.16 was installed, and `cluster up` refused it with the remedy |

No test can show this gap without such a build. Run `tests/cluster/test_etcd_*.py` with the program first in `PATH` before
using another version, above all the forced starts: the launcher reads and writes etcd's files itself.
