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

## Damage on a running member

A bit flipped in the database of Raft's running leader, and a rolling restart then copied it to all members: each one
erased its intact disk and received the leader's snapshot. The check of a stopped member's file never ran.

| Option | Outcome |
|---|---|
| Restart from the own disk if it passes the check | Rejected: an outdated disk passes too, and would vote |
| Check the learner's database before its promotion | Rejected: its intact copy is gone by then, and the time with two voters grows with the database |
| Only rewrite damaged records through Raft | Not sufficient. It needs a leading coordinator, and a conditional put on a key that a snapshot has renamed takes different branches on different members |
| Before erasing, read every record from Raft's leader, and move the leadership to an intact peer | Kept. It costs one scan while nothing is damaged, and precedes the member's removal |
| If no peer is intact, rewrite the leader's damaged records from a peer or from the stopped member's file | Kept. A lagging follower receives a snapshot without any launcher, so one flip can reach two members |
| The leading coordinator scrubs when a member has joined, and rewrites what it cannot cure by a removal | Kept |

A flip in a record's *key* can reach a second member through a lagging follower's snapshot. The key's absence then had the
majority, the intact member was removed, and the job's result was deleted as an orphan.

| Option | Outcome |
|---|---|
| One intact copy beats two absences | Rejected: a damaged deletion would then revive a record, and it does not help once all three have the flip |
| Search all members for the record's value under another key | Rejected for the second reason |
| Try each of the key's bits against the value's checksum, and move the record back through Raft | Kept. It takes about 300 hashes for a damaged record, and needs no intact copy |

The ranges in which a new leader reads the finished jobs now cover all keys, so the repair precedes the deletion of orphans.
The leader then resigns, and the next one loads the record. The transaction always has a put, since a deletion alone would
advance the revision only on the members that have the damaged key. Several flipped bits in one key on two members remain
uncovered.

The leader key had no checksum and was read from one member, so one flip stopped all requests. Voting on it five times a
second would triple the election's requests. It now has a checksum, and a damaged response counts as a failed try.
A flip in the transaction key is worse than it looks: that member fails the condition of every later transaction, lacks
their revisions, and so dropped out of the vote, which reads at a fixed revision. The leader now compares both keys every
second, and removes a member whose linearizable read is behind a revision that two others had already served.

## Hung disks

A Raft leader whose sync hangs never learns that it is deposed. It answers renewals of later leases with TTL 0, and of
earlier ones with success that the real leader never sees. Renewing through all members would keep 60 threads waiting for
a silent one. A renewal now counts only with a positive TTL and the Raft term of the holder's last read; any other
response starts a try on the next member. With a frozen file system, 9 to 17 elections in a minute became 1.

The leading coordinator blocked in a write to its log while another thread renewed its lease. Resigning on a hung disk
would cost a fail-over, although a coordinator needs no disk. Log lines now go through spdlog's queue, which drops the
oldest of 4,096. A crash can lose the lines that are still queued. Renewals also cease 25 s after the election thread's
last read.

## Versions

etcd's CHANGELOG/README.md recommends at least 3.4.22 or 3.5.6, and its robustness record lists a lost write of a single
member before 3.5 and two inconsistencies after a crash in early 3.5. Earlier versions are refused. The newest that
conda-forge offered was 3.4.16, so the remedy without root is Debian's package, unpacked with `dpkg -x` (3.4.23; it needs
glibc 2.34), or etcd's own archive, which could not be downloaded for a test.
