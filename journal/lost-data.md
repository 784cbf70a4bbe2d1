# Lost data is reported and recomputed (bug 531)

With both holders destroyed and forgotten, a job stayed `succeeded`, its result had status 503 permanently, and
`submit --output-directory` never exited.

| Question | Options | Choice |
|---|---|---|
| Stored or derived? | A stored state needs a transition back when a disk returns, and a record change | Derived from the inventories |
| When is a file lost? | A timeout would turn a long outage into a final error | When all known workers are up with readable disks. `forget` is the operator's statement that one will not return |
| A new job state? | It would break clients that know seven states, and hide that a job with a lost operator has a result | The field `lost_data` |
| Recompute unasked? | It would spend a night's computation on old results that nobody wants, and could discard a layer on a late mount | Only on `resume` or a repeated `submit` |

Archiving puts the job file and the result on the same two workers, so they are lost together, and `resume` has nothing to
compute from. A repeated submission carries the same text, proven by its digest, and restores the input. The edits of
`extend` and `resume --partition-capacity` are applied again from the record's settings.

A blob without a holder may also have just been replaced. So a read gives `data_lost` only if the present record names it.
