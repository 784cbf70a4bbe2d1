# Bug 460: the cluster tests keep their ports reserved

- **Found by:** A model, in one failure of `test_index_ceiling_refuses_job_until_it_is_raised` under load, with a port
  in use. Its log was not kept, so the cause below is one that reproduces the symptom, not a proven one.
- **Cause:** `cluster up` reserves blocks of 16 ports while the cluster's directory exists, and pytest keeps the
  directories of three sessions, each with about 200 clusters. There are 384 blocks below an ephemeral range that starts
  at 16384, and 1,408 in all. Once the former are reserved, clusters get ephemeral ports. An outgoing connection, or its
  TIME_WAIT state, can then take the port of a stopped daemon.
- **Reproduction:** In a network namespace with that range and those 384 blocks reserved, the test's second `cluster up`
  failed in 2 of 48 runs with "etcd-2 cannot listen on 127.0.0.1:21282, which another process uses". With free blocks
  below the ephemeral range, it passed 40 of 40.
- **Fix:** The fixtures rename a cluster's directory after the test, which ends its reservations and keeps its logs.
- **Not changed:** Clusters with different `TMPDIR` do not see each other's reservations. `make test` gives another one
  only to scripts in their own network namespace, and to pip.
  A program that listens on a fixed port from 10240 to 32767 can also take a stopped daemon's port.
- **Measured:** After 61 cluster tests, 6 reservations remained, all of tests that call `cluster up` without a fixture.
