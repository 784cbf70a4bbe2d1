# Planned stops

## Problem

`machine stop`, SIGTERM and Slurm's time limit saved nothing. In a rolling restart without `drain`, a spread job recovered four times
and ended behind its start. On fewer nodes a batch paused, although all its files were on the shared disk.

## Options

| Option | Verdict |
|---|---|
| The worker drains itself | A drain is stored, copies all of the worker's files, and refuses copies. If all workers stop together, nothing can be saved |
| Resize the run away from the worker | Needs other workers with free memory, and saves nothing for a stop of the whole cluster |
| Save and go on until the exit | The steps after the save are lost, and count as a recovery |
| Suspend, and restart once the layer is committed | Chosen. One path serves one worker, all workers and `paulimesh save` |

Only the last was built. The worker sets `is_stopping` in its heartbeats, and exits at the first reply without `delays_stop`. So a
leader of an earlier release, which knows neither field, releases it at once.

- All stopping workers wait for all pending saves, since an idle one may be the only copy target. If fewer than two machines
  remain, every run is saved, since none could be later.
- The finished runs of all jobs are saved too, since the leader may stop with the worker.
- A save that a disk rejects, or that has no copy target for 1 s, does not delay the stop.
- A worker waits at most 45 s, or 8 s without a leader. That fits into systemd's default of 90 s. A longer step or save needs `drain`.
- The launcher used to signal workers and coordinators together. It now stops the workers first.

Slurm signals all processes at once, including the only coordinator. So the script calls `paulimesh save` before it requeues, and
asks for its signal 120 s before the limit instead of 60 s. For a smaller allocation it moves the files of the missing nodes to the
remaining ones on the shared disk, and forgets those workers.

## Tests

`planned_stops_test.cc` counts the computed steps, which must equal those of an undisturbed run. `test_planned_stops.py` has real
processes. Two tests of `test_slurm_script.py` need an allocation without saved progress, and now make `save` fail.
