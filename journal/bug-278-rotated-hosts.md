# Bug 278: machines without names that exchanged their hosts started an empty cluster

- **Found by:** A model tester, as a lead.
- **Symptom:** After three machines had rotated their addresses, the cluster served at once, without any job.
- **Cause:** The check of bug 239 ignores the data of listed names, since machines may share a `data_directory`.
- **Fix:** If no member reports data, etcd data under any other name prevents a new cluster.
- **Tests:** `tests/faults/operations/rotated_hosts_without_names_start_empty_cluster.py`.
- **Cost:** Until the first start, each supervisor lists its `data_directory` at each try.
