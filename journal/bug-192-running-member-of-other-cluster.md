# Bug 192: a running member of another cluster overwrote intact disks

**Symptom.** A model tester found it. After a start with a wrong data directory, a restart in turn replaced two of the
three original databases.

**Cause.** The start policy ignored the other cluster's log, but its member still ran. etcd derives cluster and member
ids from the peer URLs, so it won the election with its longer log.

**Fix.** A member does not start while one with the same cluster id and a diverged history runs, and names that machine.

**Tests.** operations/running_member_of_other_cluster_overwrites_disks; `EtcdStartPolicy`.

**Cost.** The intact members wait until that machine is stopped.

**Not fixed.** A member of the other cluster that runs, but whose supervisor is unreachable for 10 s, is not seen. A
random `--initial-cluster-token` for each bootstrap would close that; it needs an agreement among the supervisors, and
was not tried.
