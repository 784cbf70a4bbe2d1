# Bug 380: a forced start dropped the later writes of a machine with a slow disk

- **Found by:** A model, by reading.
- **Symptom:** A running machine needed over 2 s to read its etcd data. `--force-new-cluster` on a member that lacked a
  confirmed job was accepted, and the job was gone.
- **Cause:** One timeout of 2 s covered the connection and the read of the disk, and a silent machine counts as lost. The
  check before an empty cluster starts used the same request.
- **Fix:** Both first send a request that reads no disk, which supervisors of all releases answer. A machine that responds
  then has 5 minutes for its status, or 20 s in each check before an empty cluster. If none arrives, the start is refused
  with the machine's name. After a survey of over 5 s, the check for a quorum is repeated.
- **Not changed:** Members that start without a quorum still poll with 2 s. They need a majority of disks.
- **Tests:** `tests/faults/operations/forced_start_ignores_slow_disk.py`;
  `EtcdForcePolicy.UnknownStatusPreventsAForcedStartAndABootstrap`.
- **Cost:** One more connection to each machine. A machine whose disk hangs must be stopped before either start.
