# Rewriting the manual for 0.7.0

**Problem.** By `wc -w`, the pages in docs/ had grown to 35,100 words and the README to 1,150. Each fixed bug had added its special case, so a
procedure lay among thresholds that nobody acts on. The figures were of more than ten commits. The limits were 21,000 and 700 words.

**Rule.** A page keeps what a user or an administrator has to know or do, and names the source file with the rest. Thresholds, byte layouts and
special cases go to a comment at the top of the file that implements them, and past figures to the journal.

| Option | Why not |
|---|---|
| Shortening each sentence | The pages were already too dense for a new reader |
| More Markdown pages below src/ | A change of a constant would still miss them |
| Comments in headers | Each edit of one recompiles all files that include it |

`docs/openapi.yaml` is unchanged, and is not counted: coordinators serve it.

## What moved where

| Text | Now in |
|---|---|
| All figures of performance.md, the costs of correlators and maps, and the format versions of each release | [measurements-0.7.md](measurements-0.7.md) |
| The README's limits without a test | the page of each feature; two stay in the README |
| The protocols of term budgets and of the layer rule, as one overview | [design.md](../docs/design.md#matrix-layers-across-workers) |
| The result fields of term budgets, from accuracy.md | [term-budget.md](../docs/term-budget.md) |
| The disk space that a worker leaves free, from guarantees.md | [operations.md](../docs/operations.md#disk-space) |
| The formula of the bars of cutoffs and derivatives | `src/accuracy/refinement/error_estimate.cc` |
| The method of the unseen error | `src/accuracy/correction/error_scale_recorder.cc` |
| The definition of a hub | `src/accuracy/correction/hub_analysis.cc` |
| The references and limits of the correction of cutoffs | `src/accuracy/correction/corrector.cc` |
| The two series of levels, and their shares of the time | `src/accuracy/refinement/level_scheduler.cc` |
| When all members take over a level | `src/accuracy/refinement/subgroup_plan.cc` |
| The constants, references, arithmetic and checks of term budgets | `src/accuracy/budget/budget_propagation.cc` |
| The arithmetic and messages of the layer rule | `layer_propagation.cc`, `stage_messages.h` and `rebuild_policy.cc` in `src/engine/layers` |
| The conditions of the compiler's stages, and the placement of sweeps | `src/compiler/passes/compiler.cc` |
| The conditions under which a circuit keeps its symmetries | `src/compiler/symmetry/symmetry_finder.cc` |
| The detailed rules of OpenQASM | `src/circuit/qasm/qasm_reader.cc` |
| The layers of a Hubbard step, and the tolerance of Hermiticity | `src/circuit/model/trotter_step.cc` |
| The Neel state on a graph | `src/circuit/model/graph_sublattices.cc` |
| The table of stalls and their timeouts | `src/coordinator/state/stalls.cc` |
| A coordinator's memory limits | `src/coordinator/runtime/memory_gate.cc` |
| The complete scheduling policy | `src/coordinator/scheduler/scheduler.cc` |
| The intervals between saves | `src/worker/save_schedule.cc` |
| How runs wait for parses and pilots | `src/worker/attempt_memory.cc` |
| The format of the crash record | `src/worker/crash_record.cc` |
| The layout of a record file | `src/storage/record_file.cc` |
| The names of a worker's files, and unreadable or hidden ones | `src/storage/file_store.cc` |
| The fields of a run state | `src/engine/state/run_state.cc` |
| The layout of a frame | `src/engine/state/operator_frame.cc` |
| The layout of an encoded result | `src/engine/state/result_codec.cc` |
| The layouts of the chunks M, T and P | `src/engine/terms/chunk_codec.cc` |
| The layout of the chunk B | `src/engine/matrix/term_chunks.cc` |
| The layout of a batch | `src/coordinator/runtime/outcome_batches.cc` |
| The fields of etcd's records by version | `src/coordinator/metadata/records.cc` |
| The repair of damaged etcd data | `src/coordinator/metadata/verified_reader.cc` |
| The format of a backup | `src/client/backup_directory.cc` |
| The protocol of forwarded requests | `src/api/forwarder.cc` |
| The leader's check that followers reach it | `src/coordinator/runtime/reachability.cc` |
| The layout of frames, requests and channels | `src/net/frame.cc` |
| How an etcd member returns | `src/launcher/etcd_member.cc` |
| When a forced start is refused | `src/launcher/etcd_force_policy.cc` |
| The files of an etcd member's directory | `src/launcher/etcd_disk.cc` |
| What follows a move or a late mount | `src/launcher/mount_watcher.cc` |
| The special cases of `cluster up` | `src/launcher/local_cluster.cc` |
| The special cases of `--output-directory` | `src/cli/result_directory.cc` |
| Timeouts and requeues under Slurm | `packaging/slurm/batch.sbatch` |
| The accuracy of `PauliEvolutionGate` | `python/paulimesh/exact_evolution.py` |
| The accepted noise instructions | `python/paulimesh/qiskit_channels.py` |
| The messages and the rounding of orbit rounds | `src/engine/orbit_rounds/stage_scheduler.cc` |
| The conditions of streamed rounds | `src/engine/streaming/streaming_policy.cc` |
| The resolution of derivatives | `src/engine/observers/gradient_observer.cc` |
| When a map is planned again | `src/engine/distributed/balancer.cc` |
| When a straggler is evicted | `src/worker/share_balancer.cc` |
| The limits of pilots on a cluster | `src/worker/forecast_runner.cc` |
| The fields of `phases_timed` | `src/engine/peers/phase_timer.cc` |
| The limits of connections | `src/api/http_server.cc` |
| The optional fields of the launcher's documents | `src/launcher/machine_supervisor.cc` |

## Removed, since the product already states it

| Text | Stated by |
|---|---|
| The factors of the bars of term budgets and correlators | the commented constants of `budget_error_estimate.cc` and `correlator_error_estimate.cc` |
| The member counts of small levels | those of `subgroup_plan.cc` |
| Rarely reached input limits | `input_limits.h`, and each refusal's message |
| The options of commands, and their defaults | `--help` |
| The refusals of `machine start` and `machine init` | their messages, which name the remedy |
| The names of all log events | the logs; operations.md has their families, and those that a procedure waits for |
| The engine's interfaces | their headers, and [engine-interfaces.md](engine-interfaces.md) |
| The Estimator's metadata, and the rules of `mode_order` | the docstrings |
| The stages and priorities of `make test` | the Makefile |
| The fixed bugs of 0.7.0, one by one | this journal's [index](README.md#bugs) |

## `make run`

The candidates for the 80-step curve took these seconds on one core:

| `accuracy` | Seconds | Result |
|---|---|---|
| Tolerance 0.01, `max_terms` 1.6e5 | 4.5 | 44 steps trusted. The last level ends at step 48, so the curve jumps by 0.014 there |
| `max_terms` 6.4e5 | 23 | A smooth curve, but the summary refers to the default tolerance of 0.001 |
| Tolerance 0.05 | 28 | The same curve, with all 80 steps trusted |

`examples/hubbard_80_steps.json` has the last, with `max_terms` 6.4e5 to bound its time.
