# Fault tests of the speed work for 0.8.0

A model tester ran these on six cores of a heavily loaded machine, with unchanged daemons as separate processes.
"Equal" compares `points` with those of `run`.

| Test | Result |
|---|---|
| Random Hubbard jobs on clusters of 4 and 7 workers with 140 MiB to 1 GiB: 20 under the layer rule, 14 with a term budget, 5 that kept single gates. Some were extended, and some ran in pairs. 99 faults: 31 throttles, 30 drains, 23 kills, 9 `save`, 4 `cancel` with `resume`, 1 pause, 1 killed leader | 39 equal, as were the largest 3,000 terms of 7 exports; no worker's resident peak passed `--memory` |
| A layer-rule job and a budget job, each on 34 and on 66 one-thread workers | 4 equal |
| Other random jobs with cutoffs, lists and tolerances, under 21 kills and 38 drains | 46 equal |
| A history of 60 s on five machines: 46 jobs, 2,152 requests, 9 faults | no violation; the checker took `_catalog-versions` for a deleted job's file |
| A term file of 501 MB, restored on another worker while both holders drained and one was killed | equal |
| A rolling upgrade of four machines from 0.7.0, with a running job and three kept operators | the job was recomputed and equal; results and exports unchanged; three extensions equal |
| Index ceilings of 4.2e6 and 3.7e6 on three workers | like 0.7.0: a success, and a refusal after step 39 |
| 170 MiB on three workers | [bug 1380](bug-1380-cache-fails-saves.md); with its fix the default job is refused after step 37, and with 0.7.0 after step 35 |

## Leads

- If the replay of a refused step fails near the memory limit, the run falls back to one worker and reports that
  worker's refusal: step 32, although three workers had reached step 38. 0.7.0 does the same with `"rule": "layers"`.
  It was seen only while bug 1380 prevented saves.
- Only the layer rule's cache yields to allocations that no budget counts. The other caches were not tested for that.

## Not tested

Slow or lossy networks under the layer rule, a throttled worker under a tight index ceiling, the layer rule's least
memory on other models, and a page reserve of several GiB.
