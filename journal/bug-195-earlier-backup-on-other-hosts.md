# Bug 195: a backup of an earlier release on other hosts left one member out

**Symptom.** A model tester found it. The machine that was stopped first claimed to have writes that the cluster lacked.

**Cause.** Earlier releases record only their last leader, so that disk's inclusion was unknown. The fallback needed an
equal cluster id, which the rebuild had changed.

**Fix.** A disk whose last leader precedes the history also joins a cluster that was rebuilt from the same store. The
revision check stays, and the disk is kept as `replaced-N`.

**Tests.** operations/earlier_backup_on_spare_hosts_blocks_member; `EtcdJoinPolicy`.
