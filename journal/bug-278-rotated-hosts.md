# Bug 278: a changed deployment file started an empty cluster

- **Found by:** A model tester, as a lead.
- **Symptom:** After three machines without names had rotated their addresses, the cluster served at once, without any job.
  So it did after the role of the only etcd machine had moved.
- **Cause:** The check of bug 239 ignores the data of listed names, since machines may share a `data_directory`. And only
  etcd machines reported their disks.
- **Fix:** A member without data reports etcd data under any other name, which prevents a new cluster. A first version
  blocked only that member, and a model tester showed that two former workers then started a cluster. Since 0.5.0, every
  supervisor reports etcd data and its workers' files of jobs, and each member asks all machines before it bootstraps.
  Machines without the role use another route, so that a peer with the previous file does not wait for their members.
- **Limit:** A first start must work while workers are down, so a machine that does not respond prevents nothing. Neither
  does a worker whose status port is taken. Their data stays on their disks.
- **Tests:** `rotated_hosts_without_names_start_empty_cluster.py` and `moving_only_etcd_machine_starts_empty_cluster.py` in
  `tests/faults/operations`; `test_first_start_with_an_absent_worker_and_one_on_the_etcd_host`.
- **Cost:** Workers' supervisors listen on `etcd_status`. A first start waits up to 2 s for every 64 silent machines. To start
  anew, the workers' files must be moved away as well. While its member has no data, a supervisor reads its
  `data_directory` for each status.
