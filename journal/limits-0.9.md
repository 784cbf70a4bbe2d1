# The main job of 0.9.0 through faults on separate machines

## Questions for separate machines

One machine cannot lose power, and has neither the memory for the full operator nor separate links. This release changes evictions, disk timeouts,
the choice of copy targets and the deletion of copies. Eight machines of 8 cores are the fewest that hold the job through a partition of three.

1. Does the job of 6.1e9 terms have the `points` of an undisturbed run after a power loss of all machines, a partition and a destroyed machine? Does
   a term budget?
2. Does the record of other users' small jobs keep the promises meanwhile?
3. Do the surplus copies go afterwards, and does a kept result stay?
