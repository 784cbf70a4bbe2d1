# Damaged and slow etcd disks

## Damage

One flipped bit in a result's name, in one member's database, deleted the result everywhere. After a full stop that member
started first, the leader read its record, took the real blob for an orphan and deleted it through Raft. Other flips made
every leader fail on invalid JSON, and zeroed pages made the member crash for ever while the third waited for its turn.

| Option | Outcome |
|---|---|
| etcd's `--experimental-initial-corrupt-check` | Not tried. It compares hashes only with running peers at the same revision, and says nothing about who is right |
| Compare hashes through the gateway | Not tried. Equal or unequal hashes do not name the damaged copy among two, and the third member is erased to rejoin |
| A new record version with a checksum | Rejected: a 0.2.0 coordinator would refuse to lead during a rolling upgrade |
| A checksum that old readers ignore: a last JSON field, and a skippable zstd frame after a blob | Kept. It covers the key, since a flipped key hides a record |
| The leader reads from all members and votes on each key | Kept. It also decides records without checksums, and missing ones |
| The launcher checks a stopped member's bbolt file | Kept. Without it a damaged member can become Raft's leader and send its database to the erased third, and then wins the vote on missing keys |
| The launcher checks the log's CRCs | Not needed: etcd exits on them, and two quick exits mark the disk as damaged |

A false verdict of damage is harmless, since a disk is erased only after the others have committed the member's addition,
and damaged disks start anyway if no majority is intact. A damaged disk never counts as "no data", which would bootstrap.

A record without a checksum could still get a majority, if it is damaged on the member whose snapshot the third receives.
So the leader's hourly scrub adds the missing checksums, conditional on each key's revision. That leaves damage that
precedes the upgrade.

In 40 full stops with 1, 5 or 50 random bits flipped in one member's database (30) or log (10), every earlier result was
served unchanged, and the members agreed afterwards.

A rolling upgrade from the 0.2.0 binary, with 144 submissions and both versions leading in turn after each machine, finished
every job; 48 results that were read meanwhile were unchanged, and a distributed job kept its points.

## Slow syncs

`strace -e inject=fsync,fdatasync:delay_enter=1200ms` on all three members, under steady writes, with etcd 3.4.23:

| Request | Seconds |
|---|---|
| Put | 2.3 to 2.4 |
| Linearizable read | 2.3 to 2.5 |
| Lease renewal | 2.2 to 2.4 |

In that run Raft kept its leader. Our timeouts were 0.8 s and 2 s, so every request failed. The first guess was that renewals need no
disk, and that a majority of them could replace the read. They wait for the applied index, so only a longer lease helps.

- A request's tries now overlap: a silent member is skipped as early as before, and a slow one's response still counts.
- A thread renews the lease, since two requests in a row outlast 3 s.
- After two slow responses in a row the leader moves its key to a 20 s lease, which keeps the key's creation revision and
  so the term. One slow response is not enough: a paused process gives one, and would slow the next fail-over.
- Before it returns to 3 s it times a write, since reads are fast on an idle slow disk.

Raft does not always keep its leader: in one test run of six, at a load average of 100, a follower timed out during the
leader's sync, and the elections that followed failed repeatedly, since a vote takes two syncs. etcd's election timeout is
now 2.5 s instead of 1 s. That costs 1.5 to 3 s when etcd's leader dies, and 1 s when a coordinator's does, since etcd
grants no lease under 4 s. The figures below are from before this change.

The move takes three slow requests, so the leader serves nothing for about 9 s when the disks turn slow. With 3.4.23 it kept
its term in 4 of 4 runs. With 3.5.30 it lost the short lease in 2 of 3, and a new leader with a long lease followed 20 s
later. With the 4 s lease, 3.4.23 kept it in 6 of 6 runs and 3.5.30 in 1 of 5. A standby lease would shorten the gap by one request; it was not built.
