# Forced starts by dump and load: tried, and not adopted

**Problem.** The launcher parses etcd's database (`etcd_database.cc`), and writes a Raft log and a snapshot by hand for a
forced start or a change of hosts (`etcd_rebuild.cc`). Both depend on private formats. By etcd's source, 3.6 panics on that
log, so the launcher refuses 3.6. A design review proposed etcd's own interfaces instead.

## The attempt

A prototype replaced the body of `rebuild_as_only_member` by a Python script, and changed nothing else:

1. Copy the member's directory, and start etcd on it, on loopback, with `--force-new-cluster`. If that fails, start it on
   the database alone.
2. Read all keys.
3. Start a new one-member cluster with the real peer URL and a random token, write the keys without leases, and stop it.
4. Exchange the directories as before.

It ran the 40 tests that force a start, change hosts or retire members, with etcd 3.4.23: 35 passed, one was skipped, and
four failed. One of those, the script of bug 221, only waits for a log line of the present mechanism. No later
etcd was available. A dump of 300 keys took 0.5 s.

## Obstacles

| Obstacle | Evidence | What it would take |
|---|---|---|
| **etcd's forced start drops a write that the survivor has** | A follower acknowledges a write while the third member is paused, and is killed. The two others then commit a successor, which confirms the write, and are lost. The survivor's log had the write in 10 of 10 runs, and the dump in none | Decode the rest of the log and replay it, which keeps a parser of private formats. Or weaken the promise that only writes which reached just the lost machines are gone |
| The cluster id counts forced starts, but etcd derives it from a hash | The likely cause of three failures. In the two scripts of bug 447, disks from before the forced start formed a cluster, and a confirmed job was gone. In `test_previous_cluster_gives_way_to_a_forced_one`, the previous cluster did not stop. | Store the count as a key and in the supervisors' status. Four policies read it, and supervisors of 0.6.0 would not |
| etcd does not start on a database with a damaged page | With one leaf page zeroed, it panicked in 6 of 6 cases, with and without the log. The parser reads all records before such a page, and the repair of damage on most members uses them | Keep the parser, or give that repair up |
| A load restarts the revisions | Not observed. `check_inclusion`, `is_disk_included` and `find_intact_copy` compare revisions between an old disk and the running cluster | Transaction ids and repairs without revisions |
| Supervisors inspect running members, and damaged or full disks | Not tried. Each status reads the disk, and a copy needs its size in free space | A separate path for running members |

The first obstacle was a surprise. The review had measured 30 of 30 writes kept, but with the successor on the same disk.
No test covered the other case, so the prototype passed the script of bug 1. `tests/cluster/test_forced_start.py` covers it
now: the present code passes, and the prototype failed in 3 of 3 runs.

## Decision

The code stays. The second and fourth obstacles are ordinary work, but the first and third keep both parsers, so the change
would add a second mechanism and delete only the writer of about 150 lines.

Support for 3.6 is probably cheaper in the writer itself, which lists the new member in the snapshot and adds it again in the
log. That needs a test against 3.6. A cluster can also move to other hosts without any of this, by
[backup and restore](online-backup.md).
