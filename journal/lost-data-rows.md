# The known losses of 0.6.0, row by row

Model testers and reviewers listed the ways in which 0.6.0 loses data or leaks a secret. Each was tried on the first candidate
of 0.7.0, which had tombstones, catalog versions, `machine init` and failure domains. "N rest" is the limit that the entry of
bug N admits. Scripts are in `tests/faults`, and `test_*` in `tests/cluster`.

| Row | Trigger | On the first candidate | Now | Test in CI |
|---|---|---|---|---|
| N1 | A new leader reaches only a damaged member | Two scripts with a short outage passed. The third failed in both modes: wrong answers, and a lost job | Fixed: [1000](bug-1000-leader-trusts-one-member.md) | `leader_reaches_only_damaged_member`, `damaged_member_responds_alone` |
| N2 | A clock error, then outdated etcd data | Its script passed in both modes. After `catalog accept` the files were still deleted | Fixed: [1001](bug-1001-repeated-leader-term.md) | `CatalogTest.KeepsLaterResultsWhoseTerm*` |
| N3 | Slurm adopts a surviving etcd | Failed: the job paused on the outdated records | Fixed: [1002](bug-1002-slurm-adopts-outdated-etcd.md) | `test_surviving_daemons`, `slurm_daemons_outlive_allocation` |
| N15 | A copy of the data has the token | Failed | Fixed: [1003](bug-1003-token-in-data-directory.md) | `test_secret_files` |
| 509 | `mv` to another file system beside running daemons | Deployments kept etcd's writes. Workers' files and local clusters did not | Both fixed. **Open** if the daemons also crash before they copy the files; see [509](bug-509-move-across-file-systems.md) | `test_moved_directories`, with one expected failure |
| 508 | An outdated copy of the same term | Fixed by [tombstones](tombstones.md) | | `outdated_store_of_same_term_deletes_results` |
| 469 | All machines start before their mounts | Fixed by `machine init` | | `empty_cluster_confirms_jobs_below_mounts` |
| K1 | Both holders of a result are destroyed | Fixed: [reported and recomputed](lost-data.md) | A batch was too eager: [1015](bug-1015-batch-discards-late-layer.md) | `lost_result_is_never_reported` |
| K2 | Both copies are in one rack | Fixed by [failure domains](failure-domains.md) | | `both_copies_are_in_one_rack` |
| K3 | Under Slurm both copies are on one file system | Fixed for layers. etcd is still only there, so its total loss loses the batch's records | | `test_slurm_copies` |
| 500 rest | Later files are kept for only 30 days | Fixed: no expiry | A change of hosts hid the loss: [1008](bug-1008-changed-hosts-accept-outdated-data.md) | `CatalogTest.KeepsAndReportsUnknownFilesWithoutExpiry` |
| 10 rest | A rolled-back disk beside an unreachable member | Fixed: the workers stop that side | The case without hard links is unchanged, and was not run | `running_side_deletes_shared_operator` |
| 234 rest | A worker starts without its mount, and is killed before it arrives | The files stay below the mount point, and the manual's remedy returns them (read) | No fix; see below | `restarted_worker_forgets_hidden_files` has the remedy |
| 503 rest | A mount on `NAME-etcd` between two supervisors | Failed | Fixed: [1013](bug-1013-mount-on-etcd-directory.md) | `mount_on_etcd_directory_between_supervisors` |
| 501 rest | Files are stored at the previous path after a rename | Fixed: the next start imports them | | `move_loses_operator_saved_after_copy` needs that import |
| 465 rest | A copy that lists no live process | Failed | Fixed: [1014](bug-1014-outdated-copy-of-stopped-machine.md) | `test_moved_directories` |
| 442 rest | Two retired disks start the previous cluster | They still form a quorum, but the workers stop its leader (read; run only on the fixed code) | | `replaced_disks_start_previous_cluster` |
| 278 rest | An empty cluster starts after a change of hosts | Fixed: only `machine init` creates one | | `test_cluster_creation` |
| 6 rest | A forced start beside a silent machine | The machine's later writes are omitted, and stay on its disk (read) | No fix; see below | `force_new_cluster_beside_quorum` |
| K4 | Several flipped bits in one key on two members | Not run | Three bits on two members are repaired. On all three the job is unknown, and its files are kept | `key_with_several_flipped_bits_on_two_members` |
| 9 rest | A damaged record of 0.2.0 | Those records have no checksum, so two copies have no majority (read) | No fix: the information was not stored | `damage_of_0_2_0_spreads_in_upgrade` |
| 399 rest | A partial result is short after `resume` | No loss: the steps are in the saved state, and return when a run starts (read) | | `resume_discards_partial_result` has the active case |
| K11 | etcd 3.6 and later | Fixed: refused at the start | | `test_etcd_storage` |
| K12 | A write that etcd never accepts | Fixed: [542](bug-542-oversized-write-blocks-all-writes.md), and a limit of batches | | `test_write_that_etcd_never_accepts_blocks_no_later_one` |
| K16 | A refused option, or a removal that ends the quorum | Fixed: [540](bug-540-removal-ends-quorum.md), [541](bug-541-refused-start-counts-as-damage.md) | | `removal_of_damaged_member_ends_quorum`, `refused_etcd_option_removes_intact_voter` |

## The rows without a fix

- **234 rest.** An empty directory below a missing mount equals a replaced disk, which has to work without an operator. After
  the mount, a new process has no path below it without `CAP_SYS_ADMIN`. A result is unavailable only if both its holders were in
  that state. It is then reported as lost, and its bytes are still on the disks.
- **6 rest.** A forced start is the operator's statement that the silent machines are lost. No message tells a lost machine from
  one behind a partition, so a rule that never drops its writes would remove the option.
- **509.** Between the copy and the deletion, the files are linked and synced, exactly as during a backup. If the deletion and a
  crash follow, no copy of those writes exists anywhere.
