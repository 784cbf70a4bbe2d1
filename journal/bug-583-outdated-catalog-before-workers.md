# Bug 583: an outdated catalog confirms jobs until a worker registers

Only workers know the last confirmed version, and a new leader waits for them for at most 4.5 s. If etcd starts from an
outdated copy and the workers boot later, the leader confirms submissions meanwhile, and answers 404 for the missing jobs.
The first worker then stops it. The remedy in the message, restoring the latest data, loses the jobs of that interval, and
nothing names them. They have no result yet, so they only have to be submitted again.

**Fix.** Every leader but a cluster's first accepts no submission until a worker has registered, or `catalog accept` is
run. A cluster whose workers are all down therefore answers submissions with 503 after a change of leader. It could run none
of them meanwhile, and clients retry.

A first version exempted a catalog without records of workers. The script then failed in 1 of 7 runs, under load. I assume that
its copy preceded the commit of those records, but did not see that. Such a copy is outdated like any other, so the exemption went.

**Left.** Other changes, such as cancellations and tokens, wait only the 4.5 s, since an administrator may need them without
any worker. The first worker may also be one that has not seen the missing writes.
