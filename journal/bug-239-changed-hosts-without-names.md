# Bug 239: changed hosts in a file without names started an empty cluster

**Symptom.** A model tester found it. After all three hosts had changed, the cluster served at once, without any job.

**Cause.** `name` defaults to `host` and selects the machine's subdirectory, so all members were empty.

**Fix.** A supervisor reports etcd data in its `data_directory` that belongs to no etcd machine of the file. That prevents
a new cluster, and the log says to set `name`. The data is not adopted, since it may be another cluster's.

**Tests.** operations/changed_hosts_without_names_start_empty_cluster; `EtcdStartPolicy.NeverBootstrapsOverDataWithoutLog`.

**Cost.** A second cluster on the same machines needs its own `data_directory` for its first start.
