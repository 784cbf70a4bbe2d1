# Points of a job under `run`

**Problem.** A sweep has many small propagations, for which barriers between threads cost as much as the work.

| 40 points of `sweep`, 4 threads | Seconds, three alternating runs |
|---|---|
| one point after another, each on all threads (sum of the engine's times) | 1.19, 1.39, 1.60 |
| side by side, one thread each (chosen) | 0.55, 0.76, 0.55 |

The machine's load average was above 100 on 32 cores, which penalizes barriers more than an idle machine would.

Once fewer points than threads remain, the free threads are divided by term count, so the finest cutoff of a list ends
with all of them. Points side by side share one memory limit. A point that is refused for memory beside others is run
again alone at the end, and the number of points side by side is halved, so that the later ones do not fail in turn.

A refusal replays from layer 0 to the named layer. That doubles the time of a refused job, whereas an undo log or a
snapshot would cost memory in every job.

The engine's limit first was `--memory` minus the resident size at start. With 64 MiB the process then peaked at 67 MiB.
With 8 MiB and 1/64 more in reserve, it peaks at 57 MiB, and at 247 MiB of 256.
