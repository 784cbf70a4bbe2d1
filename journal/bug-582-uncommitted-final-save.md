# Bug 582: an uncommitted final save fills the disks

A leader change that is not followed by an adoption, such as a power loss of all machines, leaves the files of a final save
that was not yet committed. They have no record and no tombstone, so they stayed ([tombstones](tombstones.md)). With the
saved layer they fill disks that hold two layers, and the job pauses: "saving the final operator needs a copy on another
machine". That message does not name the remedy, `paulimesh catalog discard JOB`.

`storage/uncommitted_final_save_fills_disks.py` passes on 0.6.0, which deleted the files by itself, and with `--control`.
One power loss before the copies were made left too few files to stop the job.

**Fix.** The leader writes a tombstone for a job's unknown term files if that job is active and has stalled, all workers have
registered, and none has revealed a missing write of the files' term. The job then produces the same operator.

**What it risks.** An outdated catalog that no worker can reveal lacks at most the writes of about 1.5 s. If those confirmed this
operator, it is recomputed. If they also confirmed and finished an extension, its terms are lost, as its record already is.
Deleting such files as soon as the job is active would free the disks 30 s sooner, but take that risk without need.
