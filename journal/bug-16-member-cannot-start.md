# Bug 16: a machine that could not start etcd blocked the others

**Symptom.** A model tester found it. A cold start never ended.

**Cause.** The others waited for the most advanced log without a timeout.

**Fix.** A member that has not started for 20 s counts as unreachable, whatever the cause.

**Tests.** operations/missing_etcd_program_blocks_cold_start; `EtcdStartPolicy`.

**Cost.** None.
