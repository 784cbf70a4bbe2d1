# Copies in different failure domains (bug 530)

A copy went to the next worker by name. In a stress test of ten workers, exactly the ten consecutive pairs shared files,
and consecutive names usually share a rack. Under Slurm both copies were on the shared file system.

## Choice of the target

| Option | Verdict |
|---|---|
| Count domains in place of machines, so that a save needs two | Rejected: with two racks, the loss of one would stop all saves |
| A random partner | Rejected: then almost any two lost workers share some file |
| The opposite name as the tie-break only | Not enough: the cost model sends a copy to an idle neighbor |
| Rank by disk space, domain, distance, cost; ties go to the opposite name | Chosen |

- Disk space ranks above the domain. Otherwise one small domain would get all copies, and its workers' own saves would
  fail. A file that ends in one domain gets a further copy when another has room; `single_domain_job_count` counts those.
- That copy is a third one. Deleting the surplus would save a third of the space of the affected files, but adds a kind of
  deletion that no record orders. Saved layers lose the surplus with the next save.
- After two failed copies the closest workers come first. With a cut between two racks of 32, trying each distant worker
  would take minutes.
- Names are compared with `strverscmp`. In byte order, the opposite of `n0` among 16 workers is `n2`.
- The price without domains: only the distant half of the workers competes on cost. This was not measured.

## Slurm

| Option | Verdict |
|---|---|
| All workers on local disks, copied out at the time limit | Rejected: a killed allocation loses everything |
| A second, storage-only worker on each node | Needs a new kind of worker in the scheduler and in the capacity rules |
| A mirror directory in the file store | Four writes for each file |
| Odd nodes store locally, even nodes on the shared file system, as two domains | Chosen: only configuration |

All local disks are one domain. With one domain for each, an upload could go to two local disks, and vanish with the
allocation. The next allocation sees the odd workers return with empty disks, which is an ordinary repair. Until it ends,
a late even node pauses the jobs that need its files. Diskless nodes count as one machine, so no saved layer is reported.
etcd stays on the shared file system, so the local copies cover damaged files there, but not its total loss.
