# Bug 20: a moved machine evicted its successor without end

**Symptom.** A model tester found it. The cluster mostly had two voters.

**Cause.** Each removed the member that its file did not list.

**Fix.** A member that responds, or that joined after the disk was last used, is not removed. A machine does not join a
cluster that has its configured number of members.

**Tests.** operations/moved_machine_evicts_its_successor; `EtcdJoinPolicy`.

**Cost.** None.
