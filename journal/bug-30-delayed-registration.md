# Bug 30: a delayed registration restored an old inventory

Found by a model tester. An old registration that arrived after an eviction replaced the worker's inventory for good.

**Cause.** Sequence numbers were compared only within a live session.

**Fix.** The leader keeps them for a worker's last 16 sessions. A worker also reports a file again when it is asked to
copy one that it has, or to send one that it lacks.

**Test.** `tests/faults/recovery/delayed_registration_restores_old_inventory.py`,
`ReplicationTest.AnOutdatedRegistrationOpensNoSession`.
