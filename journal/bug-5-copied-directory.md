# Bug 5: `cluster up` on a copy erased it and disabled the original

**Symptom.** A model tester found it. The copy lost its jobs, and the original no longer started.

**Cause.** The copy joined the quorum on its stored ports, and removed the live members with its URLs.

**Fix.** A member whose ports are in use does not start, unless the process has its own data directory; that one is
adopted. A copy's `cluster.json` no longer names the original's processes.

**Tests.** operations/copied_directory_takes_over_etcd; test_etcd_membership.py.

**Cost.** None.
