# Bug 1134: under `ulimit -u`, waiting clients aborted coordinators

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** Under `ulimit -u 1024`, 800 clients waited for one job with `?wait=60`, and two coordinators aborted.
- **Cause:** Each connection takes a thread, and nothing kept threads for other work. Each etcd call starts threads too.
  That failure was a `std::system_error`, and the lease's and the election's threads handle only `EtcdError`.
- **Fix:** Clients' connections may take a quarter of the thread limit, so three coordinators of one user leave a quarter
  to etcd and the workers. A further connection is served and closed, and gets status 503 if it would wait. The daemons'
  routes are exempt. An etcd try without a thread fails like an unreachable member. A worker that gets no thread for an
  attempt requests its desired state again, instead of waiting for the leader's order timeout.
- **Not chosen:** A limit on all connections would reject workers under a limit that they fit today.
- **Tests:** `EtcdThreadLimitTest`, `HttpServerTest.ClosesClientConnectionsBeyondTheLimitAfterTheirResponse`, and the slow
  `waiting_clients_abort_coordinators.py`. That script now copies the executable, since its user may not read the build.
- **Cost:** Under a low thread limit, fewer clients can wait at once. The command line retries.
- **Limit:** A connection has a thread before its first request shows who opened it, for up to 10 s. A flood of silent
  connections can therefore still take the threads, and end a leader's term.
