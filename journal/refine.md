# Where `refine` keeps the coarser runs

A finished run's state has the results of its levels, and the engine continues from it with another target. It has to
outlast the job's success, which so far only the result document and kept operators did.

| Option | Against it |
|---|---|
| In the manifest in etcd | The leader holds every manifest in memory; 30 kB for each of 300 jobs a night are 3 GB a year |
| In the run's result | Results above 32 KiB become files that the job has to wait for, and batches are deleted at success |
| As the run's checkpoint, restored like any other | A refusal in the first new step would name a checkpoint without terms as the refused operator. A cancelled refinement would lose it |
| **A state file that seeds attempts without a checkpoint** | Chosen |

The state is saved as a checkpoint of one file, and `refine` moves its manifest to the previous result, as it does kept
operators. An attempt without a checkpoint gets the newest state that a live worker has.

It is a cache, so that no job gains a way to fail. A run waits 1 s for a worker that takes the second copy, or 8 s for the
copy, and then succeeds without it. An unreadable state starts the run from layer 0. A lost one is no lost data, and its manifest is deleted. Backups omit it.

Manifests carry the job's `refinement_count`, since a record may become durable without the deletion of the manifests of
the earlier target.

The first threshold for saving was 0.5 s of nominal work. A series that took 0.56 s had 0.075, because that measure omits
the corrections, so it is now 0.05.
