# Bug 442: retired disks started the previous cluster

- **Found by:** A model tester, from the code.
- **Symptom:** After a reduction to n1 and a return to three etcd roles, n2 and n3 served while n1 was late, and a result
  that n1 had delivered gave "there is no job".
- **Cause:** Their identity markers were still valid, which lets two of three members start after 10 s.
- **Fix:** A supervisor without the etcd role removes the marker, so the disk waits for all machines, as a copy does.
- **Not covered:** Disks whose machines never ran without the role, or only under an earlier release, keep the marker.
- **Tests:** `tests/faults/operations/retired_disks_start_previous_cluster.py`.
- **Cost:** A machine that regains the role beside a quorum joins as a learner.
