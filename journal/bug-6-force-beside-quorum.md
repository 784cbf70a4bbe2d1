# Bug 6: `--force-new-cluster` was accepted beside a quorum

**Symptom.** A model tester found it. Two etcd clusters answered, and a confirmed job was lost.

**Cause.** The command asked no peer.

**Fix.** It is refused beside a quorum, on a learner and without the role, before the machine is stopped. Every 5 s a
voter asks its peers, and stops if one belongs to a cluster that was forced later.
In that interval a coordinator once outvoted the forced member with the previous cluster's, and removed it. So reads now
fail while members of two clusters respond, and a forced member gets a new id.

**Tests.** operations/force_new_cluster_beside_quorum; test_etcd_membership.py.

**Cost.** Up to 5 s for silent peers. Two clusters can answer for about 5 s after a partition heals; both keep their
disks.
