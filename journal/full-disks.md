# Disks that hold only one layer

## Problem

A job whose disks held one layer, but not two, kept its first saved layer for good. Its incomplete save filled the disks, and
another user's job was restarted because its final write failed.

## Options

| Option | Verdict |
|---|---|
| A member writes its part to another worker's disk | The run blocks for the transfer, and the part's report can overtake that worker's inventory |
| Delete the previous layer before the next is committed | Breaks promise 1 |
| A larger reserve on each disk | Another job's final operator can have any size |
| Move the saved layers off a full disk | Chosen. It reuses the copy orders, and the member needs space only for its own part |

Only the last was built. It starts on evidence, a write that has failed with ENOSPC, so that it changes nothing on other clusters.
That costs the one failed save. A copy is deleted only while two others are verified.

If no disk has space for the second copy of a save, that save is kept, since a recovery can use it. Once another job's result waits
for a disk, it is abandoned, and the run's next save waits for 30 s. While files leave a disk, a blocked run is not restarted. A member
skips a periodic save for which its last failure shows that there is no space.

The size of a save is not known at submission, only after the pilot. From then on the status warns if 45 bytes for each forecast term
exceed the free space of all disks.

## Left

Committed layers and kept operators can still fill all disks. Another job then pauses at its final write, as before.

## Tests

`disk_pressure_test.cc`, on simulated disks with sizes.
