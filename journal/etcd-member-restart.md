# Restarting an etcd member whose disk may be empty or outdated

## Problem

Raft assumes that a member never forgets what it acknowledged. With three members, a write may be on A and B only. If A
returns with an older disk and forms a quorum with the lagging C, the write is overwritten on B. An empty disk is easy to
recognize, but an outdated one is a valid etcd directory.

## Options

1. **Start etcd from whatever is there.** etcd panics ("tocommit is out of range") only if the same leader still
   remembers the member's progress. After a leader change or a power loss the member votes. Rejected.
2. **Rejoin as a learner only if the disk looks wrong.** A file copy changes inode numbers and change times, but a block
   snapshot changes nothing. Not sufficient alone.
3. **Always rejoin as a learner while the others have a quorum.** It needs no detection, and costs one snapshot of a small
   database. It does not cover a cold start, where nobody has a quorum.
4. **At a cold start, order the members by their logs.** If at most one disk is wrong, the most advanced of the three
   logs holds every committed write. A majority that includes it can elect no one who lacks those writes. etcd answers no
   status request without a quorum, so the launcher reads the last entry from the write-ahead log, and supervisors
   exchange it on a port of their own.
5. **Require all three at a cold start.** Safe, but a power loss that destroys one machine would stop the cluster until
   an administrator acts.

## Decision

3 and 4, with 2 as the fallback when one member stays unreachable for 10 s. What remains uncovered is a block-level
rollback of one member while another is unreachable; no information in the cluster distinguishes that from a plain restart.

The price of 3: between removal and promotion the cluster has two voters. If one of them is destroyed in that interval,
no write is lost, but `--force-new-cluster` is needed. `--strict-reconfig-check` is off because it refuses additions for
5 s after any member has connected.
