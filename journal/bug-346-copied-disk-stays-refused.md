# Bug 346: the copy that a refused forced start prescribed led to another refusal

- **Found by:** A model tester, in the fix of bug 280.
- **Symptom:** Three etcd machines became one, and one retired machine was dead. After the prescribed copy of the other's
  disk, the forced start was refused for possible writes on the machine itself.
- **Cause:** Disks are counted by member id. The copy has the id of its source, and the machine's own disk was moved away.
- **Fix:** The refusal names a path beside `NAME-etcd` for the replaced disk, and a forced start compares the disks there
  like those of retired machines. The path has the log position, so a second copy overwrites none. A supervisor that starts
  renames them, since a member that runs again from a copy of such a disk confirms writes that the disk lacks.
- **Not chosen:** Counting the own member whenever the disk is a copy would drop the writes that only it and the dead
  machine had. A record of the first comparison is outdated if the member still runs during the refusal.
- **Tests:** `tests/faults/operations/copied_disk_leaves_forced_start_refused.py`. It also checks that the copy alone is
  refused, which is where the tester's script, with its own path for the replaced disk, still ends.
- **Cost:** The replaced disk stays on the same file system as its replacement until the forced start.
