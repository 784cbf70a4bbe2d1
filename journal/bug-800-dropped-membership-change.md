# Bug 800: one of two members that join at once waited 12 s

**Symptom.** In a full test run, bug 3's script missed its limit of 25 s for all members to vote after a change of hosts.
Of 24 loaded repetitions of that part, 23 took 13.6 to 18.0 s, and one 25.0 s. In that one, the second supervisor logged
nothing for 12 s from the moment at which the first had added its learner, and etcd then logged a closed request.

**Cause.** Raft drops a membership change that it receives while another one is pending, and etcd never responds to it.
The supervisor waited for its timeout. Two simultaneous `member/add` requests to a single etcd 3.4 reproduce that: one
succeeded in 0.06 s, and the other had no response after 12 s. The failed run kept no logs, so its cause is inferred.

| Option | Decision |
|---|---|
| A short timeout | Rejected: with slow disks, every request would time out |
| A random delay before the request | Rejected: it only makes the collision rarer |
| List the members every 0.5 s meanwhile, and give up 0.5 s after they have changed | Chosen. The supervisor already handles a change that is committed after its request has failed |

**Test.** `MembershipChange` in `etcd_connection_test.cc`. Bug 3's script is unchanged.
