# Bug 509: etcd confirms jobs into deleted files after a move across file systems

- **Found by:** A model tester.
- **Symptom:** `mv` took `data_directory` to another file system while three machines ran, against the manual. The jobs
  that they confirmed afterwards were missing at the next start.
- **Cause:** Such a move copies the files and deletes them. The members keep the deleted ones open.
- **Tests:** `move_across_file_systems_loses_jobs.py`, `move_loses_operator_saved_after_copy.py`,
  `test_unlinked_etcd_files.py`, `test_moved_directories.py`, `WatchedEtcdFiles.*`, and two cases of `FileStoreTest`.

## Fix

| Writes | Measure |
|---|---|
| To etcd, after the unlink | After the commit and before the confirmation, the leader asks the supervisors whether their members' files are at their paths (`EtcdLinkCheck`). A majority has synced the write, so one of a linked majority has it. A local cluster has no supervisors, so its leader tests whether the segment at the path is the one that etcd has locked |
| To etcd, between the copy and the unlink | No check can refuse those, since the files are linked. The supervisor keeps them open (`EtcdFileWatcher`), stops the member, and copies them back to their paths, unless a quorum has all its writes. The state file there names the id of the directory that has left, so a start with the new path imports them |
| To the etcd of a local cluster, in that interval | Its coordinators keep the files open. `cluster up` or `cluster down` in the new directory copies them through `/proc` ([bug 1641](bug-1641-live-coordinators-overwrite-backup.md)). Copying them back at once would let `rm -r` of a running cluster leave 200 MB behind |
| To a worker's file, in that interval | The worker keeps its latest files open (`RecentFiles`): 4,096, or a sixteenth of its descriptor limit. If its directory has also lost `_disk-id`, it writes them again at their path |
| To a worker's file, after the unlink | After the sync of the directory, the worker opens the file by its path, and compares its size and modification time with those of the one that it wrote |
| To a worker's file, in the directory that it has created again | The start with the new path imports them. This was a manual step |

A model tester then put a symbolic link to the copy at the previous path, which made both rescues take the move for single
deletions. They now test whether the open `_disk-id` or `cluster.lock` has been deleted, instead of its path.

A member with restored files starts no cluster until its supervisor restarts. Otherwise the cluster would go on confirming
jobs at a path that the operator believes to be empty.

The check costs two requests for each confirming transaction. On three machines on one busy host, the median time to issue a
token was 7.2-8.9 ms with it and 7.9-9.0 ms without, in four alternating runs of 300 requests each. A supervisor that hangs
delays one confirmation by 1 s, and is then asked last.

## Hard links for local clusters

A local cluster lost the writes between the copy and the unlink if its coordinators died before the next `cluster up`, which
can be days later. Such a write exists only in the moved tree, so it needs a name outside that tree before the unlink. Every copy
reads the file `copy-sentinel`. From then on, the coordinators keep hard links to etcd's files, and to the workers' files
([bug 1341](bug-1341-import-into-old-backup-lacks-files.md)), in `DIRECTORY.retained-PORT` (`retained_etcd_files.cc`). A link covers the earlier writes to its file too, so the order of the
copy does not matter. The next start or stop imports them if the original has been deleted ([bug 1223](bug-1223-move-back-to-same-path.md)),
and a stop removes them.

| Option | Outcome |
|---|---|
| Link at all times | Each `rm -r` of a crashed or running cluster would leave all its data |
| Copy back after the unlink, as supervisors do | Keeps a window, and fills the path to which the copy of bug 1223 is renamed |
| Link into the user's state directory | Often another file system, and nobody would find the space |
| Link in the highest writable ancestor | Covers a move of the parent, but writes into directories that the user has not named |

In four runs on a loaded machine, `mv` took a cluster to a tmpfs under a stream of submissions, and all daemons were then killed.
None of the 76 confirmed jobs was missing, 52 of which were confirmed during the move. Two runs moved the copy back to the same path.
With 0.7.0, the cluster of a run did not start again, since the copy had torn two members' files.

The costs follow only a read of the sentinel, as by a backup or `grep -r`. The workers' deleted files keep their space for 30 s,
unless the disk is nearly full. The coordinators list the workers' files twice a second, in at most 5% of a core each. A deletion
without `cluster down` leaves the retention directory. A link also hid a deletion from `RecentFiles`, which tested the link count.

## The windows that remain

1. **Between the copy and the unlink, a write is safe only as long as a process has its file open.** At its confirmation
   the file is linked and synced, exactly as if the copy were a backup. Only the later unlink makes the two differ, so no
   check at that time can tell them apart. The unlink destroys confirmed data, like any deletion of all copies.
   - etcd's writes are lost if most machines move at once, and their supervisors die between the unlink and the copy back,
     or the operator deletes the previous path again. A local cluster loses them if its coordinators die before the next
     `cluster up` or `cluster down`, and it has no retention directory: its parent is moved too, is not writable or is another file
     system, or the copy is a snapshot that reads no file. `test_moved_directories.py` has the first as an expected failure.
   - A worker's file is lost if both holders are in that interval when it is written, and both die or write over 4,096 later
     files before they restore it. In a local cluster with a retention directory, it must also be younger than the last scan. The job's record survives, and the loss is reported.
2. **A supervisor that does not respond counts as linked.** etcd runs without supervisors today, and failing closed would
   turn two dead supervisors into an outage. So a move beside two dead or hung supervisors is not noticed.
3. **A change of mounts does not count as an unlink.** The files still exist, and the supervisor copies them after the mount.

## Options

| Option | Outcome |
|---|---|
| Raise etcd's `NOSPACE` alarm when the health check finds deleted files | Tried, and reverted. In both runs an empty cluster replaced the job, and in the run whose logs were read two members panicked. A submission right after the removal was still confirmed |
| Serve reads from the deleted files | All members exited 30 s after their start (`failed to purge wal file` or `snap file`) |
| Only poll, and stop the member | Confirms jobs for up to a poll interval |
| Copy from `/proc/PID/fd` of etcd | etcd does not keep its snapshot files open, and may exit first |
| Stop when another process reads the log (inotify, a lease) | Closes window 1, but turns each `grep -r` or file backup into an outage |
| Hard links outside a machine's `data_directory` | The service has no other directory on that file system |
| Keep every file of a worker open | A descriptor for each result. Only the latest can be missing from the copy |
| An unreadable file in the directory, so that `mv` fails before it deletes | Not built: it does not stop root, and fails every `cp -a` and `tar` |
| A journal of confirmations on the workers | They share the moved directory, so it has the same window |
