# Bug 461: a test took a failed read for a missing leader

- **Found by:** A model, in one failure of `test_hung_raft_leader_expires_no_new_lease` under load, noted as "no
  leader". Its log was not kept.
- **Not reproduced:** The unchanged test passed 328 runs on a machine with a load average of 100 to 300, 40 of them
  with ten clusters on two cores.
- **Cause, from the code:** etcd fails the requests that overlap one of its elections. The test sent the transfer of the
  Raft leadership, the revocation and its last read only once, and took a failed read for an absent leader key.
- **Fix:** It repeats those requests until etcd serves them, and checks that the transfer has happened. The first served
  read still decides, so an absent key or another revision fails the test.
- **Remains:** While one member hangs, a stall of another for longer than the lease of 4 s can end the lease.
