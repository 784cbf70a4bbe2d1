# Bug 193: a disk's last confirmed write was not compared

**Symptom.** A model tester found it. After a power loss within 100 ms of a revocation and the rollback of another disk,
the member that had the revocation rejoined, and the token worked again.

**Cause.** etcd syncs neither its database nor its commit index before it responds. The last transaction of a log
therefore looks the same whether it was confirmed or not.

**Fix.** The leader treats a batch as durable only once its next transaction, an empty one if necessary, is committed.
That one's condition names the batch, so a majority of the logs shows every confirmed write as committed.

**Tests.** operations/last_confirmed_write_is_not_compared.

**Cost.** A confirmation takes two etcd transactions instead of one. While writes are queued, no transaction is added.
