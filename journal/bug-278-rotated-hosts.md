# Bug 278: machines without names that exchanged their hosts started an empty cluster

- **Found by:** A model tester, as a lead.
- **Symptom:** After three machines had rotated their addresses, the cluster served at once, without any job.
- **Cause:** The check of bug 239 ignores the data of listed names, since machines may share a `data_directory`.
- **Fix:** A member without data reports etcd data under any other name, which prevents a new cluster. A first version
  blocked only that member, and a model tester showed that two former workers then started a cluster.
- **Limit:** Only etcd machines report. If all of them were workers before, an empty cluster starts; the earlier data stays.
- **Tests:** `tests/faults/operations/rotated_hosts_without_names_start_empty_cluster.py`.
- **Cost:** While its member has no data, a supervisor reads its `data_directory` for each status.
