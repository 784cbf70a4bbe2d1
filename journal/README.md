# Journal

Each entry records a problem, the options that were tried with their figures, and the outcome. Entries describe the code of their
time; the [manual](../README.md#manual) describes the present one. The index has [decisions](#decisions),
[measurements and reviews](#measurements-and-reviews), and [bugs](#bugs).

## Decisions

### Input and interfaces

- [Input with a wrong or ambiguous meaning](ambiguous-input.md)
- [Input parsing](input-parsing.md)
- [Small inputs](small-inputs.md)
- [General models and prepared states](models-and-prepared-states.md)
- [OpenQASM 3 in the binary, and an Estimator that equals Qiskit's](openqasm-and-estimator.md)
- [The Python client and its packages](python-client.md)
- [Further Hubbard terms, the kagome lattice, disorder ensembles and batches](everyday-needs.md)
- [Thermal states](thermal-states.md)
- [Time series under a pulse](driven-series.md)
- [Correlators](correlators.md)
- [Site maps from one propagation](site-maps.md)
- [Where `refine` keeps the coarser runs](refine.md)
- [Points of a job under `run`](local-sweeps.md)
- [Installation on other systems](installation.md)
- [Which of Qiskit's values a circuit has](qiskit-references.md)

### Compiler

- [Choosing and changing the basis](basis-choice.md)
- [Rewriting circuits: merging, transpiled and unrolled input](circuit-rewriting.md)
- [Compile time](compile-time.md)
- [Finding symmetries](symmetry-search.md)
- [Rounds of widely different angles](angle-grouping.md)
- [Which path a job takes](path-selection.md)

### Engine

- [The engine's round structure and table](engine-design.md)
- [The engine's interfaces](engine-interfaces.md)
- [Table layout and the dense path](table-layout.md)
- [Kernel tuning](kernel-tuning.md)
- [Round groups: selected pairs, orbits and cached pairs](round-groups.md)
- [Orbit rounds on one machine](orbit-rounds.md)
- [Streamed rounds](streamed-rounds.md)
- [Orbits in streamed rounds](streamed-orbits.md)
- [Applying noise](noise-pass.md)
- [Gradients](gradients.md)
- [Rounding residues at cutoff 0](rounding-residues.md)
- [The speed of features outside the tuned quench](feature-speed.md)
- [The layer rule for jobs with a cutoff](layer-rule.md)
- [The map of the layer rule](layer-map.md)
- [8-byte terms and two rates](prototype-compact-terms.md)
- [Why the engine scales badly, and a design that scales](prototype-matrix-layers.md)
- [Zero extension of AVX-512 masks](mask-extension.md)

### Accuracy of cutoffs

- [Correcting values for truncation](accuracy-correction.md)
- [Error bars and tolerances](error-bars.md)
- [Weighted estimates and sharper bars for cutoffs](weighted-estimates.md)
- [Choosing between cutoffs and term budgets](accuracy-series.md)
- [Scheduling levels by counted work](level-costs.md)
- [A sampled check of the error bars of cutoffs](sampled-check.md)

### Term budgets

- [Accuracy experiment: absorption and a correlated correction](prototype-term-budget.md)
- [Term budgets on matrix layers](term-budget.md)
- [The cumulant reference for fermions](cumulant-reference.md)
- [The reference state for spins](spin-reference.md)
- [The speed of the correction](correction-speed.md)
- [Late errors of term budgets, and the cost of their correction](late-errors.md)
- [Late errors of term budgets: a second search](late-errors-second-search.md)
- [Error bars of term budgets](budget-error-bars.md)
- [Recalibration of the error bars of term budgets](budget-bars-recalibration.md)
- [Term budgets on clusters](budget-jobs-on-clusters.md)
- [Term budgets on many workers](budget-workers.md)
- [Fewer bytes and phases for term budgets](budget-messages.md)
- [The map of a term budget's workers](term-map.md)
- [The order of a budget's terms, and where its processor time goes](term-order.md)
- [Keeping the pages of a spread budget](page-pool.md)

### Runs on several workers

- [Data plane](data-plane.md)
- [Planning the partition map](partition-planner.md)
- [Planning each run once](plan-once.md)
- [The exchange of orbit rounds](orbit-exchange.md)
- [Overlapping waves, and what binds on 64 machines](wave-pipeline.md)
- [Moving the terms of a large operator](rebalancing.md)
- [Stragglers](stragglers.md)
- [Small levels on few workers](level-subgroups.md)
- [Less processor time and fewer bytes for a spread term budget](budget-matrix-speed.md)
- [The layer rule as a default](default-rule.md)
- [Work stealing for evaluations, and the limits of their kernel](evaluation-stealing.md)
- [The kernel of the layer rule](layer-kernel.md)
- [Taking page faults in advance](page-reserve.md)
- [Balance of the layer rule: moves of slices](slice-moves.md)
- [What a spread run loses outside its engine](transport-latency.md)

### Scheduling and memory

- [Scheduler](scheduler.md)
- [One cost model and one plan](one-plan.md)
- [One forecast, and reservations](forecast.md)
- [Predicting a job's cost](estimate.md)
- [Bounded memory and stalls](bounded-memory.md)
- [`run` with 32 threads exceeded `--memory` by over 16 MiB](run-resident-memory-with-threads.md)

### Stored data

- [Checkpoint files](checkpoint-files.md)
- [The cost of a save and of a failure](checkpoint-cost.md)
- [Disks that hold only one layer](full-disks.md)
- [Copies in different failure domains (bug 530)](failure-domains.md)
- [Lost data is reported and recomputed (bug 531)](lost-data.md)
- [Tombstones and catalog versions](tombstones.md)
- [Backups without downtime](online-backup.md)

### Control plane and failures

- [Control plane](control-plane.md)
- [A change of leader that repeats no work](leader-change.md)
- [Detecting failures by evidence](failure-evidence.md)
- [Planned stops](planned-stops.md)
- [Restarted jobs and upgrades](restarts-and-upgrades.md)
- [Restarting an etcd member whose disk may be empty or outdated](etcd-member-restart.md)
- [Damaged and slow etcd disks](etcd-damage.md)
- [Forced starts by dump and load: tried, and not adopted](forced-start-by-dump-and-load.md)

### Repository and tests

- [Layout and names](layout.md)
- [Rewriting the manual for 0.7.0](manual-rewrite.md)
- [Checking the promises from recorded histories](fault-testing.md)
- [The time of `make test`](test-time.md)
- [`make test` as one dependency graph](ci-graph.md)
- [Disk space of `make test`](ci-disk.md)
- [Steadiness of the tests](ci-steadiness.md)

## Measurements and reviews

### Speed

- [The roofline of round groups, and the targets](roofline.md)
- [Scaling across machines](scaling.md)
- [Round groups and orbits on 64 machines](scaling-orbits.md)
- [Where the time goes on separate machines](time-breakdown.md)
- [The largest runs](largest-runs.md)
- [The night batch](night-batch.md)
- [The night at full size](full-night.md)
- [Published cases](published-cases.md)
- [Measurements up to commit 313fcf2](past-measurements.md)
- [Measurements of 0.3.0 on one machine](measurements-0.3.md)
- [The cost of 0.4.0](cost-of-0.4.md)
- [The cost of 0.5.0](cost-of-0.5.md)
- [The cost of 0.6.0](cost-of-0.6.md)
- [Figures of the manual at commit dca369d8](measurements-0.7.md)
- [Measurements of the release on one machine](release-measurements.md)
- [The main job on 16 machines: 0.7.0 against 0.8.0](speed-0.8.md)
- [Differential tests of the rewritten engines of 0.8.0](speed-0.8-checks.md)
- [Fault tests of the speed work for 0.8.0](speed-0.8-faults.md)

### Accuracy

- [Error bars on independent problems](independent-bars.md)
- [The accuracy targets of term budgets, measured](accuracy-targets.md)
- [The frozen error bars of term budgets against new exact values](frozen-budget-check.md)
- [Error bars of 0.7.0 on unseen families](unseen-bars-0.7.md)

### Audits and reviews

- [Audit of the promises on separate machines](promise-audit.md)
- [Audit of round groups and orbits](promise-audit-orbits.md)
- [Third audit of the promises](promise-audit-3.md)
- [Fourth audit of the promises](promise-audit-4.md)
- [Audit of 0.7.0](audit-0.7.0.md)
- [Audit of the layer rule, planned stops and level subgroups](audit-layers.md)
- [Audit of the release 0.7.0](audit-release.md)
- [Review of the design](design-review.md)
- [Review of the code against its libraries](library-review.md)
- [Independent review of term budgets](term-budget-review.md)
- [Following the manual as a new user](user-review.md)
- [Trying the operations manual with systemd and Slurm](operations.md)
- [Compatibility and changed tests of 0.3.0](release-0.3.md)
- [Second reading for 0.3.0](second-reading-0.3.md)
- [Existing tests that 0.4.0 changed](changed-tests-0.4.md)
- [The known losses of 0.6.0, row by row](lost-data-rows.md)
- [Promises and admitted bugs of 0.7.0](promises-0.7.md)
- [The main job of 0.9.0 through faults on separate machines](limits-0.9.md)
- [Review of the changed tests of 0.7.0](changed-tests-0.7.md)

## Bugs

The open ones are the [known issues](../README.md#known-issues). A script in `tests/faults` names its bug in its first line.

- [1](bug-1-forced-start-drops-entries.md): a forced start dropped the last write, and its replacements undid all later ones
- [2](bug-2-other-cluster-erases-disk.md): any quorum made a supervisor erase its disk
- [3](bug-3-changed-hosts.md): changing the etcd hosts stopped the cluster, and the remedy destroyed it
- [4](bug-4-backup-votes-in-live-cluster.md): a backup on spare hosts voted in the live cluster
- [5](bug-5-copied-directory.md): `cluster up` on a copy erased it and disabled the original
- [6](bug-6-force-beside-quorum.md): `--force-new-cluster` was accepted beside a quorum
- [7](bug-7-unreadable-log.md): an unreadable log made the only member delete its database
- [8](bug-8-damaged-key-spreads.md): a flipped key bit spread by snapshot, and the good disk was erased
- [9](bug-9-damage-without-checksum.md): damage to a record of 0.2.0 spread in the upgrade
- [10](bug-10-rolled-back-disk.md): a rolled-back disk outvoted a write, whose holder was erased
- [11](bug-11-page-outside-prefix.md): a flipped key bit moved the next page outside its prefix
- [12](bug-12-forced-member-restart.md): a forced member did not start again
- [13](bug-13-full-disk-marker.md): a full disk invalidated the identity marker
- [14](bug-14-chown-marker.md): `chown -R` invalidated the identity marker
- [15](bug-15-repeated-kills.md): three kills marked a member as damaged for good
- [16](bug-16-member-cannot-start.md): a machine that could not start etcd blocked the others
- [17](bug-17-dead-learner.md): a dead learner blocked all returning members
- [18](bug-18-restart-leaves-two-voters.md): losing a machine while an intact member rejoined stopped the cluster
- [19](bug-19-slow-disk-rejoin.md): with one slow disk a member never rejoined
- [20](bug-20-moved-machine.md): a moved machine evicted its successor without end
- [21](bug-21-etcd-log-size.md): etcd's log and memory grew with the bytes written
- [22](bug-22-failed-disk-counts.md): a failed disk kept counting as a copy
- [23](bug-23-scrub-error.md): one error ended the verification of a disk
- [24](bug-24-unverified-copies.md): unverified copies gave the all-clear
- [25](bug-25-upload-to-emptied-disk.md): an upload counted a copy on an emptied disk
- [26](bug-26-archive-on-drained-workers.md): results were archived on drained workers
- [27](bug-27-new-leader-missing-operator.md): a new leader did not count an operator without a live copy
- [28](bug-28-stale-zero.md): a stale 0 at a worker's return
- [29](bug-29-early-damage.md): early damage went unnoticed
- [30](bug-30-delayed-registration.md): a delayed registration restored an old inventory
- [31](bug-31-copies-above-machine-count.md): `copies` above the machine count hid the all-clear
- [32](bug-32-failed-unlink.md): a failed unlink was never retried
- [33](bug-33-abandoned-requests.md): A follower applied abandoned requests
- [34](bug-34-deleted-jobs-manifests.md): A job continued from a deleted job's manifests
- [35](bug-35-repeated-revision.md): A confirmed restart got the result of an unconfirmed one
- [36](bug-36-slow-clock-repeats-revision.md): A wrong clock repeated a deleted job's revision
- [37](bug-37-duplicate-sequence-number.md): Two jobs shared a sequence number
- [38](bug-38-empty-second-refusal.md): A second refusal had no values, and replaced the first
- [39](bug-39-one-previous-result.md): `resume` discarded a refused extension's result
- [40](bug-40-output-directory-replaces-file.md): `submit --output-directory` replaced a newer result or a user's file
- [41](bug-41-output-descriptor.md): `export --output /dev/stdout` replaced the redirected file
- [42](bug-42-extended-job-for-unchanged-file.md): `submit` delivered an extended job's result for the unchanged file
- [43](bug-43-second-refusal.md): A second refusal deleted the previous result
- [44](bug-44-later-refused-points.md): Later refused points lost their saved layers
- [45](bug-45-partial-result.md): A new leader had no partial result
- [46](bug-46-cancelled-saved-layer.md): A cancelled job reported a deleted layer
- [47](bug-47-first-or-lower-capacity.md): `resume` with a first or lower capacity differed from `run`
- [48](bug-48-export-repeats-conserved-terms.md): a cluster's export repeats conserved terms
- [49](bug-49-stale-export.md): `export` of an unfinished extension wrote the earlier operator
- [50](bug-50-refused-export-lacks-phase.md): a refused Hubbard job's export lacks the particle-number phase
- [51](bug-51-upgrade-changes-qasm-export.md): an upgrade changes the export of OpenQASM 3 jobs
- [52](bug-52-export-includes-later-layers.md): the operator at a saved layer includes rotations of later layers
- [53](bug-53-export-previous.md): `export --previous` did not exist
- [54](bug-54-operators-share-a-digest.md): different operators share a digest
- [55](bug-55-refused-half-step-run-has-no-operator.md): a refused half-step run has no operator
- [56](bug-56-refused-operator-damaged.md): a damaged write left a refused job without its operator
- [57](bug-57-symmetric-gradient-is-zero.md): with symmetries, a derivative is 0 near Clifford angles
- [58](bug-58-derivative-lost-above-near-zero-angle.md): derivatives are 0 just above the angle 2^-7
- [59](bug-59-derivative-lost-when-tangents-cancel.md): derivatives are 0 where tangents cancel
- [60](bug-60-weight-limit-drops-derivative.md): a branch that a weight limit blocks has no derivative
- [61](bug-61-long-generator-amplitude.md): orbit rounds give a long generator a wrong amplitude
- [62](bug-62-fixed-point-sums-wrap.md): values, norms and derivatives wrap around
- [63](bug-63-t-gates-crash.md): 2,048 T gates in a layer crash the process
- [64](bug-64-subnormal-coefficient.md): a subnormal coefficient fails the job
- [65](bug-65-parameter-field-order.md): the order of the fields in `parameters` changes the bits
- [66](bug-66-correlated-initial-state.md): a tolerance is met with 0.997 for -0.029 in a GHZ state
- [67](bug-67-no-correction.md): without a correction, many terms of one sign are in no bar
- [68](bug-68-correction-horizon.md): an irrelevant field hides the error
- [69](bug-69-in-plane-spin-order.md): the reference drops covariances between the spins
- [70](bug-70-weight-limit.md): a weight limit causes an error of 13 tolerances in trusted values
- [71](bug-71-evolution-gate-error.md): the error of exponentials was in no error bar
- [72](bug-72-gradient-tolerance.md): a derivative misses a tolerance that is reported as met
- [73](bug-73-no-margin.md): a Néel quench is 1.1 tolerances off
- [74](bug-74-false-max-terms.md): a 9-spin job drops 44 of 60 steps and blames `max_terms`
- [75](bug-75-half-step-warning.md): the half-step run stops early without a warning
- [76](bug-76-bar-exceeds-bound.md): a coarser cutoff's bar exceeds `truncated_l1`
- [77](bug-77-submit-sorts-parameters.md): `submit` sorted the parameters of a job with a `qasm` file
- [78](bug-78-permutation-gate.md): `PermutationGate` went through its dense matrix
- [79](bug-79-empty-qasm.md): an empty OpenQASM file ran as the identity
- [80](bug-80-subcircuit-names.md): a subcircuit named like a directive lost its gates
- [81](bug-81-ffsim-orbital-count.md): an ffsim Hamiltonian was misplaced beside ancillas
- [82](bug-82-openfermion-small-coefficients.md): OpenFermion coefficients below 1e-14 were dropped
- [83](bug-83-annotated-small-angles.md): annotated operations lost small angles
- [84](bug-84-triangular-extent-two.md): a periodic triangular extent of 2 lacked bonds
- [85](bug-85-next-nearest-bonds.md): next-nearest bonds were missing or doubled on thin lattices
- [86](bug-86-fermi-sea-wall.md): `fermi_sea` mixed distinct levels beside a large potential
- [87](bug-87-power-branch.md): a root of a large power took the wrong branch
- [88](bug-88-octal-integers.md): integers with a leading zero were octal
- [89](bug-89-empty-option-value.md): `--name=` consumed the next argument
- [90](bug-90-map-mixes-points.md): `plot_map` mixed parameter points
- [91](bug-91-output-step-times.md): `plot_values` drew output steps at the wrong time
- [92](bug-92-objective-states.md): `Objective` ignored further states of a spin model
- [93](bug-93-rounded-unitary.md): a rounded two-qubit `UnitaryGate` raised
- [94](bug-94-estimator-unbound-gates.md): the Estimator refused gates that decompose only after binding
- [95](bug-95-openfermion-integer-tensors.md): OpenFermion tensors of integers were refused
- [96](bug-96-check-qasm-arrays.md): `check-qasm` omitted elements of integer input arrays
- [97](bug-97-initial-values.md): `initial_values` was absent for some product states
- [98](bug-98-result-attributes.md): Python's `Result` lacked documented attributes
- [99](bug-99-hamiltonian-aborts.md): a valid `hamiltonian` job aborted coordinators and workers
- [100](bug-100-endless-chunk-header.md): an endless chunk header exhausted a coordinator's memory
- [101](bug-101-plot-imports-current-directory.md): `plot` executed Python files of the current directory
- [102](bug-102-qasm-loop-copies.md): nine OpenQASM requests blocked all submissions
- [103](bug-103-quadratic-model-parse.md): a model was parsed in quadratic time
- [104](bug-104-crashing-job.md): a job that crashed its worker was retried without limit
- [105](bug-105-progress-memory.md): Progress requests exceeded the leader's memory limit
- [106](bug-106-extend-memory.md): Concurrent `extend` requests exceeded the leader's memory limits
- [107](bug-107-forwarded-bodies.md): A follower held each body three times
- [108](bug-108-many-parameters.md): `extend` and `result` took quadratic time in the parameters
- [109](bug-109-largest-export.md): A long `export --largest` timed out, and an abandoned one blocked others
- [110](bug-110-revoked-token-wait.md): A revoked token's wait ran to its end
- [111](bug-111-slow-copy.md): a slow copy restarted for ever
- [112](bug-112-slow-sync.md): slow syncs blocked long results
- [113](bug-113-cut-off-holder.md): a final operator on a cut-off worker stalled its job
- [114](bug-114-paused-job-threads.md): a paused job kept its threads
- [115](bug-115-large-job-starves.md): a large job starved behind short jobs with a priority
- [116](bug-116-queued-on-idle-cluster.md): a job stayed queued on an idle cluster of unequal workers
- [117](bug-117-evaluation-ignores-cancellation.md): a long evaluation ignored cancellation
- [118](bug-118-busy-holders.md): a restore waited for stalled transfers
- [119](bug-119-periodic-pauses.md): periodic pauses were never mitigated
- [120](bug-120-split-isolates-larger-side.md): a split isolated its larger side
- [121](bug-121-slow-save.md): one slow save delayed the next
- [122](bug-122-restore-needs-more-memory.md): a restart or drain turned a success into a refusal
- [123](bug-123-spreading-causes-refusal.md): a job that fits one worker was refused on three
- [124](bug-124-planner-memory.md): the planner's memory caused refusals
- [125](bug-125-resident-check-fails-other-run.md): the resident check failed another run than the one that overran
- [126](bug-126-undrain-causes-refusal.md): `drain` and `undrain` refused a running job
- [127](bug-127-cached-job-causes-refusal.md): an ended job's cached parse refused the next job
- [128](bug-128-large-circuit-beside-small-job.md): a large circuit was refused because a small job shared its worker
- [129](bug-129-delayed-heartbeat.md): a delayed heartbeat made a shared worker count as exclusive
- [130](bug-130-refusal-without-digest.md): a memory refusal had no digest
- [131](bug-131-memory-refusal-counts.md): a memory refusal's counts were false
- [132](bug-132-partition-refusal-depends-on-memory.md): a `partition_capacity` refusal depended on `--memory`
- [133](bug-133-oversized-point.md): one oversized point discarded the later points
- [134](bug-134-worst-case-exchange.md): the worst-case exchange needed more memory than in 313fcf2
- [135](bug-135-small-index-ceiling.md): a small index ceiling refused a job that was never spread
- [136](bug-136-export-hangs.md): `export` hung on a paused coordinator
- [137](bug-137-impossible-drain.md): a drain that cannot end was waited for
- [138](bug-138-wheel-command-loop.md): the wheel's command looped for ever
- [139](bug-139-batch-validation.md): `submit` accepted jobs beyond the limits, and left partial batches
- [140](bug-140-batch-with-deleted-job.md): a batch stopped when one of its jobs was deleted
- [141](bug-141-delete-after-lost-response.md): `delete` failed after a lost response
- [142](bug-142-wait-gives-up.md): `--wait` gave up between two results, and at a proxy's 502
- [143](bug-143-drain-wait-leader-change.md): `drain --wait` failed at a change of leader
- [144](bug-144-second-login-node.md): `cluster up` on a second host orphaned the running cluster
- [145](bug-145-credentials-owner.md): repeating `credentials` locked the service's user out
- [146](bug-146-second-authority.md): `credentials` on another machine replaced its administrator token
- [147](bug-147-machine-selection.md): `machine start` and `stop` selected another machine's entry
- [148](bug-148-unusable-deployment.md): deployment files that cannot work were accepted
- [149](bug-149-backup-removes-live-members.md): a restored backup's supervisors removed all live members
- [150](bug-150-upstream-etcd-bugs.md): accepted etcd versions have upstream bugs
- [151](bug-151-slurm-batch.md): a Slurm batch depended on its first node, and gave up on one node
- [152](bug-152-damaged-job-files.md): a damaged job's files were never copied again
- [153](bug-153-header-scan.md): a reader scanned every record header before it sent a byte
- [154](bug-154-small-connector-faults.md): four small faults of the connectors
- [155](bug-155-small-command-faults.md): small faults of the command line and Python
- [156](bug-156-merging-rounds-angles.md): merging rounds an angle, and a degenerate `fermi_sea` has no fixed particle number
- [157](bug-157-packaging.md): faults of the systemd unit and the Debian package
- [158](bug-158-uncharged-buffers.md): uncharged buffers, and machines that vanished
- [159](bug-159-version-of-builds.md): three different builds called themselves 0.2.0
- [160](bug-160-manual-contradictions.md): the manual contradicted itself in 18 places
- [161](bug-161-replay-needs-more-memory.md): a replay needed more memory than the first run
- [162](bug-162-narrowed-checks.md): dropped or narrowed checks
- [163](bug-163-fault-coverage.md): CI lacked partitions, power loss, a rolling upgrade and fixtures of arithmetic 3
- [164](bug-164-upgrade-changes-round-path.md): an upgrade from 34befef changes a kept operator's export
- [165](bug-165-damaged-trailer.md): a flipped bit in a checksum trailer passed as a record without checksum
- [166](bug-166-key-repair-deletes-record.md): the repair of a key deleted another record
- [167](bug-167-upgrade-refusal.md): a rolling upgrade refused a job that fits
- [168](bug-168-angle-input-precision.md): `input angle(16)` was computed in half precision
- [169](bug-169-output-repetition-labels.md): the last repetition of a gradient job was labelled as the first
- [170](bug-170-blank-chain-map.md): the map of a chain was blank
- [171](bug-171-neel-on-graphs.md): `"neel"` on listed bonds was a stripe state
- [172](bug-172-prepare-parameter-order.md): `prepare` permuted the parameter vector
- [173](bug-173-python-reading-refusal.md): Python lost the refusal of a job that cannot be read
- [174](bug-174-repeat-drops-measurements.md): `repeat` dropped the measurements between repetitions
- [175](bug-175-small-values-in-table.md): the terminal's table showed small values as 0
- [176](bug-176-diverged-member.md): a member that skipped writes was copied, and outvoted the complete one
- [177](bug-177-eviction-restarts-run.md): a cache eviction on one worker restarted a spread run
- [178](bug-178-lost-connection-wait.md): a client waited an hour on a lost connection
- [179](bug-179-pandas-rows.md): a list of pandas rows was read by position
- [180](bug-180-neel-exchange-terms.md): `"neel"` ignored exchange and density terms
- [181](bug-181-extend-drops-measurements.md): `extend` dropped the measurements of a Qiskit circuit
- [182](bug-182-openfermion-rescaling.md): the fix of bug 82 refused valid OpenFermion operators
- [183](bug-183-norm-gain-check-fails-valid-job.md): the check for a gain of norm fails a valid job
- [184](bug-184-rounding-erases-truncated-weight.md): rounding errors erase truncated weight from the report
- [185](bug-185-forward-gradient-beside-large-scale.md): with a weight limit, a large scale erases the derivative of other gates
- [186](bug-186-cancelling-gates-remove-sweeps.md): one pair of gates that cancel removes all sweeps between them
- [187](bug-187-refiner-reads-out-of-bounds.md): the refiner reads out of bounds, so `points` depends on the thread count
- [188](bug-188-cat-state-parity.md): a parity oscillation meets the tolerance 0.003 with -0.0619 ± 0.0006 for +0.0399
- [189](bug-189-damping-branches.md): truncated branches of amplitude damping are in no unseen error
- [190](bug-190-derivative-without-hub.md): a derivative has no unseen error without a hub
- [191](bug-191-false-max-terms-with-idle-spins.md): a job with idle spins stops with `max_terms` at 397 of 6,144 terms
- [192](bug-192-running-member-of-other-cluster.md): a running member with another history overwrote intact disks, or was overwritten
- [193](bug-193-last-confirmed-write.md): a disk's last confirmed write was not compared
- [194](bug-194-files-of-absent-member.md): the leader deleted files that an absent etcd member referred to
- [195](bug-195-earlier-backup-on-other-hosts.md): a backup of an earlier release on other hosts left one member out
- [196](bug-196-refused-results-in-manifests.md): refused points took much of the leader's memory
- [197](bug-197-remounted-files.md): files that were invisible for seconds were never counted again
- [198](bug-198-repairs-block-saves.md): repairs of finished jobs blocked the saves of running jobs
- [199](bug-199-paused-follower-request.md): a paused follower kept an abandoned request alive
- [200](bug-200-live-page-trusted-steps.md): the live page claimed the tolerance for steps that were never computed
- [201](bug-201-neel-zero-bonds.md): `"neel"` changed when a bond's factor was 0
- [202](bug-202-locked-output-directory.md): `--output-directory` hung under `flock`
- [203](bug-203-refusal-replaces-success.md): `--output-directory` replaced a success with a refusal of the same text
- [204](bug-204-submit-waits-for-extension.md): `submit` waited for the whole extension of a file's job
- [205](bug-205-embedded-text.md): a batch with `qasm` files cannot be continued across the upgrade
- [206](bug-206-correction-conserved-terms.md): conserved terms enter the correction of a large operator
- [207](bug-207-reset-of-large-circuit.md): `submit` refused a large gradient job with an initial reset
- [208](bug-208-later-half-step-export.md): only the first refused half-step run could be exported
- [210](bug-210-ansatz-derivative.md): an ansatz of ry and rzz has derivatives 5 to 15 bars off
- [211](bug-211-dipolar-chain-term-count.md): a dipolar chain needs 160 times the terms
- [212](bug-212-untrusted-ansatz-value.md): an untrusted value of an ansatz is 6 bars off
- [220](bug-220-interrupted-cluster-up.md): an interrupted `cluster up` blocked `cluster up` and `cluster down`
- [221](bug-221-early-restart-of-forced-member.md): a forced member that restarted before its first election stayed down
- [222](bug-222-drain-during-fallback.md): a drain during the try on one worker refused a job
- [223](bug-223-earlier-peak-refusal.md): a job was refused at a step that fits its worker
- [224](bug-224-unequal-workers.md): on unequal workers a job was refused at random
- [230](bug-230-raised-tangents-overflow.md): raised tangents overflow in a deep circuit
- [231](bug-231-surplus-etcd-voters.md): a deployment that shrank kept the votes of its former etcd machines
- [232](bug-232-neel-state-of-terms.md): `"neel"` of a `hamiltonian` model was a stripe state
- [233](bug-233-half-step-export.md): a refused half-step run had no operator beside another point's refusal
- [234](bug-234-result-below-mount-point.md): a result that was confirmed during an unmount was lost at the next mount
- [235](bug-235-worker-started-before-mount.md): a worker that started before its mount never counted its files
- [236](bug-236-repairs-of-active-jobs.md): copies of one active job blocked the saves of others
- [237](bug-237-stale-etcd-read-in-test.md): a test of etcd damage failed in about half of its runs
- [238](bug-238-rounding-gain-breaks-norm-balance.md): with small time steps, the three squared norms exceeded the initial one
- [239](bug-239-changed-hosts-without-names.md): changed hosts in a file without names started an empty cluster
- [240](bug-240-dual-stack-listen.md): `"listen": "::0"` was refused beside an IPv4 host
- [241](bug-241-forgotten-worker-pauses-job.md): a job stayed paused after the only worker that could compile it was forgotten
- [242](bug-242-slightly-larger-worker.md): a circuit that fits the largest worker was refused on a slightly smaller one
- [243](bug-243-output-directory-returns-earlier-result.md): after an upgrade, `--output-directory` delivered the earlier release's wrong result
- [244](bug-244-batch-waits-for-later-extension.md): `submit A B --wait` waited for an extension of B that began while it waited for A
- [245](bug-245-work-limit-drops-derivatives.md): a gradient job at its work or term limit lacks derivatives
- [246](bug-246-max-terms-after-saturation.md): a job stops with `max_terms` although its operator has saturated below it
- [247](bug-247-paused-job-blocks-fifo-queue.md): under `fifo`, a paused job blocked the queue
- [248](bug-248-gradient-changes-limited-value.md): with a weight limit, values might depend on `gradient`
- [249](bug-249-bars-of-tiny-observables.md): the error bars of a tiny observable are too small
- [257](bug-257-fifo-deadlock-after-restart.md): under `fifo`, a restart stopped the queue for good
- [261](bug-261-request-id-replaces-success.md): another `--request-id` replaced a succeeded result file with a refusal
- [262](bug-262-replaced-executable.md): a supervisor restarted a daemon from a replaced executable
- [263](bug-263-uploads-take-body-memory.md): one user's uploads took all memory for request bodies
- [264](bug-264-diverged-member-rejoins.md): a diverged etcd member rejoined after 500 leader terms
- [275](bug-275-restore-changes-rounding.md): a restore or a move of terms changed a result's bits
- [276](bug-276-fallback-ignores-added-workers.md): a fallback ignored added workers
- [277](bug-277-token-without-output.md): `token issue` left a token that nobody had
- [278](bug-278-rotated-hosts.md): a changed deployment file started an empty cluster
- [279](bug-279-etcd-3-5-snapshot-index.md): with etcd 3.5, a snapshot overwrote a diverged member's confirmed job
- [280](bug-280-fewer-etcd-machines.md): a forced start with fewer etcd machines lost confirmed writes
- [281](bug-281-stacked-mount.md): a mount on another mount point hid a confirmed result
- [282](bug-282-gradient-term-count.md): a gradient with a tiny cutoff keeps far more terms than an exact one
- [283](bug-283-returned-steps-exceed-max-terms.md): dropped steps return at a tiny cutoff and exceed `max_terms` a thousandfold
- [286](bug-286-weight-limit-at-the-angle-zero.md): with a weight limit, a derivative at the angle 0 is far outside its bar
- [287](bug-287-unseen-error-ignores-tangents.md): a linear response meets its tolerance and is 167 bars off
- [289](bug-289-large-packet-loss.md): a worker that lost only large packets stalled a job silently
- [293](bug-293-new-leader-refuses-step-before-checkpoint.md): a new leader refused a step that the checkpoint had passed
- [294](bug-294-paused-job-keeps-top-priority.md): a paused job with a priority kept its user's other jobs from spreading
- [295](bug-295-paused-sweep-blocks-queue.md): a sweep that full disks had paused blocked the queue
- [296](bug-296-simultaneous-crashes-fail-other-job.md): a job that crashed several workers at once failed another user's job
- [297](bug-297-delayed-commit-suppresses-saves.md): one delayed commit suppressed all later saves
- [298](bug-298-late-workers-discard-finished-points.md): late workers made a sweep recompute its finished points
- [299](bug-299-slurm-computes-outdated-job.md): a repeated Slurm batch computed the job of an edited file first
- [300](bug-300-slurm-submits-before-workers.md): a Slurm batch refused a job because its nodes started late
- [301](bug-301-forget-during-adoption.md): `forget` called a worker up that `workers` listed as down
- [302](bug-302-slurm-exported-token.md): an exported `PAULIMESH_TOKEN` failed every Slurm batch
- [303](bug-303-result-of-other-file-replaced.md): `--output-directory` replaced the result of another job file
- [304](bug-304-slurm-batch-stays-paused.md): a Slurm batch stayed paused until its time limit
- [305](bug-305-batch-stops-at-job-limit.md): a batch of over 10,000 files wrote no result
- [306](bug-306-response-to-initial-rotation.md): the response to an initial rotation meets its tolerance and is 18 bars off
- [307](bug-307-central-spin-value.md): a central spin's value meets its tolerance and is 5 bars off
- [309](bug-309-checksums-not-added.md): records of 0.2.0 could stay without checksums
- [310](bug-310-paused-batch-blocks-queue.md): separate jobs that full disks had paused blocked the queue
- [311](bug-311-refusal-of-spread-run-varies.md): near the memory limit, the refusal of a spread run varies
- [312](bug-312-memory-refusal-varies-between-runs.md): near the memory limit, a refusal on one worker varies between runs
- [313](bug-313-output-directory-pipes-and-refusals.md): `--output-directory` replaced the result of another pipe, or the refusal of another file
- [314](bug-314-empty-filter.md): `jobs` ignored an empty filter
- [315](bug-315-moved-run-save-interval.md): a moved run restarted its save interval
- [316](bug-316-crashes-fail-short-sweep.md): one wave of crashes failed another user's sweep of short points
- [317](bug-317-refusal-without-restore.md): a refusal whose operator could not be restored lost its steps
- [318](bug-318-pilots-ordered-by-job-id.md): a job with a higher priority waited for the pilots of a whole batch
- [319](bug-319-long-sweep-saves-late.md): a long sweep saved its finished points ever more rarely
- [320](bug-320-batch-in-etcd-not-reloaded.md): a batch that etcd could not supply for 10 s was never read again
- [321](bug-321-simultaneous-crashes-fail-sweep.md): simultaneous crashes of three workers failed a sweep without a retry
- [322](bug-322-partial-result-behind-saved-layer.md): a long partial result lagged behind the saved layer
- [330](bug-330-response-to-uniform-rotation.md): the response to a rotation of all spins meets its tolerance and is 39 bars off
- [331](bug-331-coupled-cluster-value.md): a value after double excitations meets its tolerance and is 4 bars off
- [332](bug-332-paths-end-with-repetition.md): the response to a periodic drive meets its tolerance and is 4.7 bars off
- [333](bug-333-ring-exchange-value.md): a ring-exchange quench met its tolerance and was 4.7 bars off
- [340](bug-340-start-beside-supervisor.md): `machine start --background` ignored a changed deployment file
- [341](bug-341-slurm-outdated-job-hides-pause.md): a running outdated job kept a paused Slurm batch from requeuing
- [342](bug-342-slurm-priority-not-synced.md): a power loss could leave a job of a Slurm batch with the lowest priority
- [343](bug-343-slurm-cluster-never-starts.md): a cluster that never started held its Slurm allocation for three timeouts
- [344](bug-344-slurm-keeps-refusal.md): a repeated Slurm batch kept a refusal that late nodes had caused
- [345](bug-345-slurm-demotes-replacement.md): a Slurm batch took the replacement of a job for an outdated one
- [346](bug-346-copied-disk-stays-refused.md): the copy that a refused forced start prescribed led to another refusal
- [347](bug-347-changed-data-directory.md): a changed `data_directory` started a second supervisor
- [348](bug-348-slurm-large-job-file.md): a Slurm batch ended if a large job file needed a lost node
- [350](bug-350-resident-size-decides-refusal.md): the resident size decided the refusals of a small worker
- [351](bug-351-short-point-copies-circuit.md): short points were refused for a copy of the whole circuit
- [360](bug-360-hidden-files-copied-once.md): files that a full mount hid were never copied to it
- [361](bug-361-found-files-not-synced.md): a file that an operator restored counted without a sync
- [362](bug-362-failing-copies-starve-repairs.md): copies from unreachable holders starved other repairs
- [363](bug-363-worker-without-orders-not-isolated.md): a worker that the leader's messages did not reach was never isolated
- [364](bug-364-leader-changes-hide-stall.md): each new leader restarted the timeouts of a stall
- [365](bug-365-stalled-job-keeps-priority.md): a stalled job counted toward its user's highest priority
- [366](bug-366-deferred-fallback-exceeds-workers.md): a deferred fallback took more workers than `resources.workers`
- [367](bug-367-worker-with-hidden-files-is-drained.md): a worker was `drained` while a mount hid a result's last copy
- [368](bug-368-refused-batch-blocks-queue-on-full-disks.md): under `fifo` on full disks, each refused job took 10 s of the queue
- [369](bug-369-finished-point-waits-for-its-batch.md): a sweep's point could stay unsaved for 80 s
- [370](bug-370-client-files-on-full-disk.md): on a full disk, `Result.save` destroyed the earlier file and `token issue` left a token
- [371](bug-371-refusal-beyond-saved-layer.md): a refusal at a step that only a lost worker had reached lost its steps and operator
- [372](bug-372-concurrent-first-trim.md): two first calls of `malloc_trim` crashed under a replaced allocator
- [373](bug-373-recovering-run-shown-as-running.md): a sweep that waited for threads was shown as `running`
- [374](bug-374-extended-batch-leaves-etcd.md): an extended batch left etcd, so that `--partial` needed its workers
- [375](bug-375-partial-result-with-lost-batch.md): `--partial` of a paused sweep failed while a batch's workers were down
- [376](bug-376-angle-of-input-not-reduced.md): an angle variable that depends on inputs was not reduced
- [377](bug-377-wide-annotated-operation.md): annotated operations on more than 6 qubits lost small angles
- [378](bug-378-token-retry-undoes-revocation.md): a repeated token request revived a revoked token
- [379](bug-379-compound-assignment.md): a compound assignment evaluated its subscripts twice
- [380](bug-380-forced-start-ignores-slow-disk.md): a forced start dropped the later writes of a machine with a slow disk
- [381](bug-381-restart-forgets-hidden-files.md): a restarted worker was `drained` while a mount hid a result's last copy
- [382](bug-382-slurm-forgets-failed-resume.md): the Slurm script never repeated a failed `resume`
- [383](bug-383-reduction-keeps-damaged-database.md): a forced start kept a damaged database beside intact ones
- [384](bug-384-restored-single-member.md): a restored cluster with one etcd machine deleted the original's jobs
- [385](bug-385-retired-machine-rejoins.md): a retired etcd machine with its previous file became a voter
- [386](bug-386-stop-after-mount.md): `machine stop` stopped nothing after a mount on the data directory
- [387](bug-387-outdated-disks-count-as-majority.md): after a change of roles, outdated disks started a cluster without confirmed writes
- [388](bug-388-damaged-applied-index.md): one member's damaged applied index stopped the cluster
- [389](bug-389-slurm-outdated-job-progress.md): the saves of a removed file's job kept a Slurm batch requeuing
- [390](bug-390-one-fault-counts-as-several-crashes.md): one fault that crashed all workers counted as several crashes of a job
- [391](bug-391-partial-result-has-one-copy.md): a long partial result with one copy replaced the one with two
- [392](bug-392-sweep-keeps-stall-duration.md): a sweep of short points kept `stall_seconds` after its stall
- [393](bug-393-message-omits-leaders-link.md): a fault of the leader's link was reported as a worker's
- [394](bug-394-other-oom-kill-counts-as-crash.md): another process's OOM kill counted as a worker's crash
- [395](bug-395-pilots-cause-refusal.md): the pilots of other users' jobs got a running job refused
- [396](bug-396-spread-tables-skip-single-worker.md): a spread run that lacked memory for its tables was refused without a try on one worker
- [397](bug-397-refusal-for-tables-drops-steps.md): a refusal for a job's tables lost the run's steps and digest
- [398](bug-398-leader-without-large-packets-keeps-leading.md): a leader that cannot send large packets keeps leading
- [399](bug-399-resume-discards-partial-result.md): `resume` with a higher capacity deleted a paused job's long partial result
- [400](bug-400-estimator-ignores-cancellation.md): the error estimator ignored a cancellation for over 20 s
- [401](bug-401-large-observable-stalls-hub-analysis.md): a large observable stalls the hub analysis
- [402](bug-402-estimator-memory-not-charged.md): the error estimator's memory was not charged to its run
- [403](bug-403-reference-evolution-stalls-first-step.md): the reference's evolution keeps a job at layer 0 for over 30 s
- [404](bug-404-compiler-ignores-cancellation.md): a worker went on parsing and compiling a cancelled job
- [405](bug-405-step-circuit-is-charged-late.md): the reference's circuit was charged late, and only in part
- [406](bug-406-pilot-result-not-charged.md): a pilot's result was not charged
- [410](bug-410-damped-parity.md): a damped product of Z factors meets its tolerance and is 50 bars off
- [411](bug-411-rotated-orbitals.md): double excitations on rotated orbitals meet their tolerance and are 8 bars off
- [412](bug-412-three-qubit-excitations.md): three-qubit excitations meet their tolerance and are 5.7 bars off
- [413](bug-413-two-axis-twisting.md): two-axis twisting on 19 spins is up to 2.9 bars off
- [414](bug-414-undamped-qubit.md): a damped parity beside an undamped qubit meets its tolerance and is 27 bars off
- [415](bug-415-shared-bath.md): spins with a shared bath meet their tolerance and are 4 bars off
- [416](bug-416-correction-rounding.md): the correction's rounding error exceeds the bar under many small rotations
- [417](bug-417-honeycomb-hubs.md): a J1-J2 honeycomb model needs 2,900 times the terms
- [420](bug-420-large-power-rounding.md): a large integer power multiplied the rounding error of pi
- [421](bug-421-fermi-sea-strong-bond.md): `fermi_sea` mixed distinct levels beside a strong bond
- [422](bug-422-valid-qasm-refused.md): valid OpenQASM 3 was refused
- [423](bug-423-matrix-gate-with-standard-name.md): an annotated gate with only a matrix became the standard gate of its name
- [424](bug-424-reset-after-numpy-qubits.md): a reset moved before a gate with NumPy qubits
- [425](bug-425-path-through-link.md): `..` after a symbolic link selected another file
- [426](bug-426-refused-sweep-plot.md): `plot_sweep` did not mark a sweep that was refused at all points
- [427](bug-427-initial-values-of-separate-steps.md): a model with separate steps had no `initial_values`
- [428](bug-428-preparation-in-circuit.md): the manual omitted two cases in which `prepare` is part of the circuit
- [429](bug-429-extend-multiplies-evolution-error.md): `extend` multiplied an exponential's unreported error
- [430](bug-430-overlapping-jobs-starve-large-job.md): a large job starved behind overlapping later jobs
- [431](bug-431-partial-result-of-running-sweep.md): `--partial` of a running or failed sweep failed while a batch's workers were down
- [432](bug-432-resume-after-lost-response.md): `resume` failed after a lost response
- [433](bug-433-lingering-lock.md): a lingering lock was taken for a cluster on another host
- [434](bug-434-daemons-restart-below-mount-point.md): etcd and workers still restarted below a missing mount
- [435](bug-435-damaged-compaction-revision.md): one member's damaged compaction revision stops the cluster
- [436](bug-436-small-job-stops-large-runs.md): a small, long job stopped runs that outgrew their forecasts
- [437](bug-437-new-leader-partial-result.md): a new leader's partial result was incomplete
- [438](bug-438-blocked-batch-ignores-fair-share.md): a batch that waited for memory ignored fair share
- [440](bug-440-rebuild-from-damaged-disk.md): a change of hosts rebuilt the cluster from a damaged disk
- [441](bug-441-damaged-tombstone.md): a damaged tombstone passed the disk check
- [442](bug-442-retired-disks-start-previous-cluster.md): retired disks started the previous cluster
- [443](bug-443-cluster-up-mixes-releases.md): `cluster up` restarts daemons as another release
- [444](bug-444-stop-misses-etcd-of-other-directory.md): `machine stop` missed an etcd machine with another `data_directory`
- [445](bug-445-unusable-daemon-settings.md): `machine start` accepted settings with which a daemon cannot start
- [446](bug-446-worker-restarts-below-mount-point.md): a worker restarted below a missing mount
- [447](bug-447-disks-from-before-forced-start.md): disks from before a forced start started beside later ones
- [448](bug-448-retired-machine-joins-beside-slow-disk.md): a retired machine joined beside a slow disk
- [449](bug-449-raised-applied-index-without-majority.md): a member with a raised applied index started if no majority was intact
- [450](bug-450-job-parses-fail-small-runs.md): the parses of jobs failed small runs for memory
- [451](bug-451-own-pilot-causes-refusal.md): a job's own pilot got it refused in its first step
- [452](bug-452-pilot-refuses-large-parse.md): another job's pilot got a job with a large parse refused
- [453](bug-453-slow-pilot-outlasts-wait.md): a slow pilot outlasted the wait for its memory
- [454](bug-454-release-seen-before-parent.md): an attempt failed for memory that another was just releasing
- [455](bug-455-from-start-ignored-during-failover.md): a new leader confirmed `resume --from-start` without applying it
- [456](bug-456-old-crash-counts-under-new-leader.md): each new leader counted a worker's old crash again
- [457](bug-457-lost-workers-never-pause-long-step.md): a run that kept losing its worker during a long step was not paused
- [458](bug-458-leader-changes-hide-final-copy-stall.md): each new leader restarted the timeout of a final operator's copy
- [459](bug-459-ended-attempt-ordered-on-joining-members.md): a new leader ordered an ended attempt on workers of another spread run
- [460](bug-460-tests-exhaust-reserved-ports.md): the cluster tests keep their ports reserved
- [461](bug-461-hung-leader-test-reads-once.md): a test took a failed read for a missing leader
- [462](bug-462-earlier-leader-without-workers.md): an earlier leader stays without workers
- [463](bug-463-etcd-votes-below-late-mount.md): etcd kept confirming writes below a late mount
- [464](bug-464-restart-during-lost-mount.md): `machine stop` and `machine start` bypassed the wait for a lost mount
- [465](bug-465-copied-data-directory.md): a copied `data_directory` passed the guard of bug 347
- [466](bug-466-renamed-cluster-directory.md): renaming a running local cluster's directory lost results
- [467](bug-467-start-on-wrong-host.md): `machine start --name` on the wrong host stalled jobs
- [468](bug-468-unchecked-start-settings.md): settings that no daemon can start with were accepted
- [469](bug-469-empty-cluster-below-mounts.md): an empty cluster confirms jobs below the mount points
- [470](bug-470-routes-ignore-query-parameters.md): four routes ignored unknown query parameters
- [471](bug-471-result-lacks-time-step.md): a result with `output_repetitions` has no `time_step`
- [472](bug-472-result-exits-with-2.md): `result` exited with 2 for a job that had failed as invalid input
- [473](bug-473-preparation-of-11-qubits-exceeds-tables.md): a `prepare` of 11 qubits was exact only for one state and 460 rotations
- [474](bug-474-kill-beside-oom-kill-counts-as-crash.md): a kill counts as a crash beside an OOM kill in the worker's cgroup
- [475](bug-475-estimate-omits-result-memory.md): `estimate` omitted the memory of the result
- [480](bug-480-paused-jobs-block-other-results.md): paused jobs kept other jobs `running`
- [481](bug-481-unreachable-leader-keeps-leading.md): a leader that accepted no connections kept leading
- [482](bug-482-blocked-uploads-stall-jobs.md): uploads to a worker with a wrong MTU kept jobs `running`
- [483](bug-483-leader-with-cut-api-port-keeps-leading.md): a leader that reaches etcd, but no majority of coordinators, keeps leading
- [484](bug-484-upload-ends-before-mtu-probing.md): an upload ended before Linux had repaired a wrong MTU
- [485](bug-485-slow-worker-blocks-other-results.md): slow reads from one worker kept other users' finished jobs `running`
- [490](bug-490-fermi-sea-without-hopping.md): a Fermi sea without hopping was refused
- [491](bug-491-root-of-global-phase.md): a fractional power of a global phase raised a ValueError
- [492](bug-492-inherited-stall-blames-delivery.md): an inherited stall paused a job for a delivery after 2 s
- [493](bug-493-sweep-adds-crashes-of-advanced-runs.md): a sweep added up the crashes of runs that had advanced
- [494](bug-494-from-start-restarts-running-job.md): a new leader applied `resume --from-start` to a running job
- [495](bug-495-claim-without-backfill-deadline.md): a spread run's claim without a deadline barred all backfilling
- [496](bug-496-pilot-of-saturated-operator.md): the map planner's pilot repeated a saturated operator
- [500](bug-500-outdated-store-deletes-results.md): a leader on outdated etcd data deleted later results
- [501](bug-501-moved-data-directory.md): a moved `data_directory` was called an outdated copy
- [502](bug-502-stop-after-late-mount.md): a stop right after a late mount skipped the copies
- [503](bug-503-mount-between-supervisors.md): an adopted etcd member stayed below a mount
- [504](bug-504-unchecked-combination-of-settings.md): `cluster up` stored an unusable combination of settings
- [505](bug-505-new-cluster-at-previous-path.md): a new local cluster at the previous path of a running one
- [506](bug-506-corrected-mount-blocks-member.md): a corrected mount left the etcd member blocked
- [507](bug-507-fast-disk-swap.md): an etcd member stayed on a disk that was swapped at once
- [508](bug-508-outdated-store-of-same-term.md): an outdated store deleted later results of its last term
- [509](bug-509-move-across-file-systems.md): etcd confirms jobs into deleted files after a move across file systems
- [510](bug-510-sweep-floods-slow-etcd.md): a sweep of short runs filled the queue of etcd writes
- [520](bug-520-lost-control-machine-stops-saves.md): the loss of a control machine stopped saves
- [540](bug-540-removal-ends-quorum.md): the removal of a damaged etcd member ends the quorum
- [541](bug-541-refused-start-counts-as-damage.md): an etcd that refuses to start costs an intact voter
- [542](bug-542-oversized-write-blocks-all-writes.md): a write that etcd never accepts blocks all later ones
- [580](bug-580-excluded-job-deleted-from-backup.md): `backup --exclude` deleted the job's only copy
- [581](bug-581-recomputed-refusal-blocks-backups.md): a recomputed refusal blocked all backups
- [582](bug-582-uncommitted-final-save.md): an uncommitted final save fills the disks
- [583](bug-583-outdated-catalog-before-workers.md): an outdated catalog confirms jobs until a worker registers
- [602](bug-602-spin-reference-work.md): The spin reference's work ignored the term budget
- [620](bug-620-damaged-member-responds-alone.md): a record that is damaged on the only responding member was dropped
- [800](bug-800-dropped-membership-change.md): one of two members that join at once waited 12 s
- [820](bug-820-restarting-worker-prevents-all-progress.md): a restarting worker prevented all progress
- [821](bug-821-new-leader-keeps-superseded-layer.md): a new leader kept a superseded layer until the attempt ended
- [822](bug-822-disk-for-one-layer-stops-saves.md): a disk that held one layer stopped a job's saves
- [840](bug-840-large-job-blocks-all-other-users.md): a job on nearly all memory blocked every other user
- [841](bug-841-long-queue-slows-the-leader.md): a long queue slowed submissions, small jobs and fail-overs
- [870](bug-870-faded-spin-reference.md): a compass model meets its tolerance with a wrong value
- [871](bug-871-signal-in-lost-strings.md): term budgets trust a value of 0 whose signal they have lost
- [880-885](bug-880-ordinary-inputs-refused.md): ordinary inputs were refused
- [910](bug-910-revival-exceeds-bar.md): a revival exceeds the bars of all term budgets
- [911](bug-911-pending-series-state-restarts-job.md): a job with `accuracy` restarted from layer 0 beside a pending series state
- [920](bug-920-failed-thread-creation-deadlocks.md): one failed thread creation stopped a leader or a worker permanently
- [1000](bug-1000-leader-trusts-one-member.md): a new leader trusted the only etcd member that responded
- [1001](bug-1001-repeated-leader-term.md): a leader on outdated records repeated the term of the missing writes
- [1002](bug-1002-slurm-adopts-outdated-etcd.md): a Slurm allocation adopted the outdated etcd of an earlier one
- [1003](bug-1003-token-in-data-directory.md): a copy of a data directory had the administrator's token
- [1004](bug-1004-slurm-step-aborts.md): the loss of one node aborted the daemons of all
- [1005](bug-1005-slurm-first-node-lost.md): a Slurm batch stayed running without its first node
- [1006](bug-1006-slurm-node-aliases.md): a Slurm batch failed if node names were aliases
- [1007](bug-1007-slurm-requeue-leaves-submit.md): each requeue left `paulimesh submit` running
- [1008](bug-1008-changed-hosts-accept-outdated-data.md): a change of hosts accepted outdated etcd data
- [1009](bug-1009-exclude-drops-damaged-job.md): `backup --exclude` deleted a job with one damaged file
- [1010](bug-1010-first-backup-after-upgrade.md): the first backup after an upgrade was replaced from earlier records
- [1011](bug-1011-verified-backup-not-restorable.md): a verified backup could not be restored
- [1012](bug-1012-failed-backup-fills-disk.md): a failed backup blocked all later ones
- [1013](bug-1013-mount-on-etcd-directory.md): an adopted member stayed below a mount on its own directory
- [1014](bug-1014-outdated-copy-of-stopped-machine.md): a machine started from an outdated copy of its directory
- [1015](bug-1015-batch-discards-late-layer.md): a waiting batch discarded a saved layer whose disks were mounted late
- [1016](bug-1016-refinement-taken-for-retry.md): `refine` ignored a larger `--max-terms`
- [1017](bug-1017-restore-keeps-threads.md): a restore kept a thread for each file
- [1018](bug-1018-truncated-copies.md): a copy on a full disk was truncated without an error
- [1019](bug-1019-drain-drops-unknown-files.md): a drained worker had the last copy of files without a record
- [1020](bug-1020-cluster-up-below-missing-mount.md): `cluster up` creates a cluster below a missing mount
- [1021](bug-1021-resume-drops-backup-copy.md): after `resume`, a backup drops its copy of a lost operator
- [1022](bug-1022-deleted-files-return.md): workers write their latest files back after `rm -r`
- [1030](bug-1030-interrupt-cancels-estimator-jobs.md): Ctrl-C cancelled an Estimator's cluster jobs
- [1031](bug-1031-save-in-read-only-directory.md): a failed `Result.save` destroyed a file in a read-only directory
- [1032](bug-1032-equal-parameter-names.md): distinct Qiskit parameters of one name were merged
- [1033](bug-1033-input-read-late.md): input was read after the call had returned
- [1034](bug-1034-labels-ignored.md): labelled data was read by position
- [1035](bug-1035-phase-of-controlled-gate.md): a controlled gate had the phase of its definition instead of its matrix
- [1036](bug-1036-cancelling-wrong-derivatives.md): `conj(a) - conj(b)` became the angle 0 with Qiskit 2.4.0
- [1037](bug-1037-process-state-in-threads.md): threads left `AccuracyWarning` ignored in the whole process
- [1038](bug-1038-argument-replaces-field.md): a keyword silently replaced a dictionary's field
- [1039](bug-1039-shared-command-state.md): a command's output and exit code were unreliable in threads and forks
- [1040](bug-1040-plot-of-several-maps.md): `plot_map` silently drew the first of several maps
- [1041](bug-1041-decomposition-error-missing-from-errors.md): `errors` omitted the decomposition error of a `PauliEvolutionGate`
- [1042](bug-1042-output-directory-check-before-rename.md): `--output-directory` could still replace another file
- [1060](bug-1060-late-losses-exceed-bar.md): the bars of large term budgets shrink faster than their errors
- [1061](bug-1061-first-losses-of-large-steps.md): the first losses of a large step exceed the bar of a term budget
- [1062](bug-1062-quartic-observable-in-prepared-state.md): term budgets give a spin correlation in a Fermi sea a false bar
- [1080](bug-1080-tilted-spins.md): tilted spins met their tolerance falsely
- [1081](bug-1081-small-observable-terms.md): a large term of the observable hid the truncation of many small ones
- [1082](bug-1082-source-rotated-within-step.md): a term that existed only within a step lost branches unseen
- [1083](bug-1083-damped-ghz-parity.md): the parity of a damped GHZ state still exceeded its bar
- [1084](bug-1084-order-over-repetitions.md): order that builds up over several repetitions exceeded its bar
- [1085](bug-1085-sample-needs-memory.md): the sampled check makes a small job exceed a small memory
- [1086](bug-1086-ring-current.md): the current of a ring with distant bonds is 1.2 bars off
- [1120](bug-1120-rounded-input-refused.md): numbers that passed a limit only by rounding were refused
- [1121](bug-1121-invalid-log-line.md): the log line `disk_recovered` was not JSON
- [1122](bug-1122-product-shows-long-range-order.md): a propagated product shows false long-range order
- [1123](bug-1123-cumulative-refusal-layer.md): a refused tolerance job reports a layer beyond its circuit
- [1124](bug-1124-gibbs-transverse-correlation.md): a Gibbs state's transverse correlation missed its bar
- [1125](bug-1125-trotter-error-ignores-imaginary-part.md): `trotter_errors` ignored a correlator's imaginary part
- [1126](bug-1126-signal-below-all-cutoffs.md): a correlation whose signal is below all cutoffs is 0, with the tolerance met
- [1520](bug-1520-preparation-gradient-bar.md): a derivative by an angle of `prepare` misses its bar, with the tolerance met
- [1521](bug-1521-budget-bar-in-entangled-state.md): term budgets report a tolerance as met 8 bars off, in an entangled state
- [1522](bug-1522-cutoff-bar-in-graph-state.md): cutoffs report 0 in a graph state, with the tolerance met
- [1680](bug-1680-mixed-qubit-beside-graph-state.md): one mixed qubit disables the allowance for a graph state
- [1130](bug-1130-saved-points-fill-worker-memory.md): workers keep a sweep's later results outside any budget while its first point runs
- [1131](bug-1131-slow-disks-restart-job.md): on disks of 1 to 5 MB/s, each save counts as a hung disk and restarts the job
- [1132](bug-1132-straggler-eviction-exceeds-ceiling.md): evicting a straggler exceeds the index ceiling, and the run restarts without end
- [1133](bug-1133-slow-worker-gets-copies.md): a slow idle worker got all copies, so nothing was saved
- [1134](bug-1134-waiting-clients-abort-coordinators.md): under `ulimit -u`, waiting clients abort coordinators
- [1135](bug-1135-surplus-copies-fill-disks.md): copies from repairs and drains were never removed, and filled the disks
- [1136](bug-1136-drain-waits-for-run.md): a drain could wait until a run that had left the worker ended
- [1137](bug-1137-address-space-limit-pauses-job.md): under `ulimit -v`, an oversized job pauses instead of being refused
- [1138](bug-1138-unspread-operator-refused.md): a job that fits is refused because its operator stays on one worker
- [1139](bug-1139-uneven-growth-refused.md): growth that the pilot misses overloads one worker, and the job is refused
- [1140](bug-1140-shares-ignore-index-ceiling.md): shares by speed ignore the index ceiling, so a job that fits is refused
- [1141](bug-1141-leader-outage-restarts-runs.md): an outage of 3.5 s of the leader's network restarts all runs
- [1142](bug-1142-large-job-file-restarts-attempt.md): a job file of 17 MiB restarts an attempt on 36 workers
- [1143](bug-1143-job-text-refused.md): a worker refuses a job for 15 times the size of its text
- [1144](bug-1144-unsaved-results-grow.md): without a second worker, a sweep with `keep_operator` holds unsaved results without a bound
- [1145](bug-1145-pausing-member-stays.md): with `resources.workers`, a member that mostly pauses is not replaced
- [1146](bug-1146-export-waits-for-paused-holder.md): beside a paused holder, an export lost 10 s for each 16 MiB
- [1147](bug-1147-small-points-spread.md): small points get the forecast of their job's largest point, and take several workers
- [1148](bug-1148-damaged-record-blocks-repair-signal.md): a job without an intact record counted as one with missing copies
- [1149](bug-1149-machine-stop-on-other-host.md): `machine stop` on another host succeeds and stops nothing
- [1150](bug-1150-later-job-loses-time-slices.md): of two long budget jobs that do not fit together, the later one can lose its time slices
- [1151](bug-1151-max-seconds-ignores-layers.md): on a cluster, `max_seconds` ignores a repetition's layer count
- [1152](bug-1152-extension-after-cancel.md): `extend` with the count of a cancelled extension succeeds and does nothing
- [1153](bug-1153-gradual-split-pauses-job.md): a split that develops over seconds isolates workers of its larger side
- [1460](bug-1460-slow-leader-never-evicts.md): a leader whose updates are all late evicts no silent worker
- [1461](bug-1461-file-system-stall-evicts-worker.md): a stall of 5 s in a network file system evicts the worker
- [1462](bug-1462-cut-off-leader-beside-stopped-coordinator.md): a leader whose API port is cut keeps leading if a second coordinator is down
- [1463](bug-1463-isolation-causes-share-deadline.md): the end of one isolation shortens another
- [1464](bug-1464-leader-changes-hide-silent-copy.md): frequent leader changes hide a copy that never starts
- [1465](bug-1465-capacity-restarts-never-pause.md): restarts for lack of capacity never pause a job
- [1200](bug-1200-correlator-bars-miss-coherent-losses.md): correlator bars missed coherent losses
- [1210](bug-1210-failed-cancel-forgets-job.md): an Estimator's failed `cancel()` could not be repeated
- [1211](bug-1211-auxiliary-coordinate-ignored.md): labels in an xarray object's auxiliary coordinate were ignored
- [1212](bug-1212-slow-copy-of-term-entries.md): `build_model_job` copied term entries slowly
- [1220](bug-1220-cluster-down-undoes-restore.md): `cluster down` undid a restore
- [1221](bug-1221-cluster-up-after-deletion.md): `cluster up` fails at the path of a cluster that was deleted while it ran
- [1222](bug-1222-drain-waits-for-earlier-release.md): a drain waited for a worker of an earlier release
- [1223](bug-1223-move-back-to-same-path.md): a move of a running local cluster that ends at the same path loses writes
- [1224](bug-1224-backup-keeps-rolled-back-job.md): after a job is rolled back from an older backup, newer backups report lost data
- [1300](bug-1300-gradient-truncates-large-preparation.md): a gradient truncates a preparation whose shifted states have no efficient form
- [1320](bug-1320-save-drops-replacement-of-lost-layer.md): a save was discarded for a checkpoint of the same step that had lost its files
- [1321](bug-1321-save-confirms-abandoned-checkpoint.md): `save` succeeded for an abandoned checkpoint
- [1322](bug-1322-machine-starts-from-outdated-sibling-copy.md): a machine started from a directory that lacked the writes of a second copy
- [1340](bug-1340-gradient-of-preparation-is-slow.md): the gradient of a `prepare` with many parameters takes 40 times as long as in 0.7.0
- [1341](bug-1341-import-into-old-backup-lacks-files.md): an old backup imports later records without their files
- [1310](bug-1310-capacity-changes-default-rule.md): `partition_capacity` changed the points of a job with the default rule
- [1380](bug-1380-cache-fails-saves.md): the layer rule's cache made saves fail, and a job that fits was refused
- [1400](bug-1400-caches-fail-unreserved-allocations.md): only the layer rule's cache yielded to allocations that no budget counts
- [1600](bug-1600-older-copy-takes-retained-writes.md): `cluster down` in an older copy took a moved cluster's last writes
- [1601](bug-1601-result-omits-rule.md): the cutoff of a result with `accuracy` did not reproduce its operator
- [1540](bug-1540-renamed-copy-is-called-outdated.md): `machine start` called the latest directory an outdated copy after a rename
- [1541](bug-1541-restored-copy-revives-token.md): a copy that replaced a running local cluster revived a revoked token
- [1542](bug-1542-private-tmp-refuses-clusters.md): a cluster in a private `/tmp` made `cluster up` refuse the host's `/tmp`
- [1543](bug-1543-backup-keeps-rolled-back-refusal.md): a backup reported lost data after a rollback to an earlier refusal
- [1500](bug-1500-removed-terms-exceed-ceiling.md): removed terms counted against the index ceiling under the layer rule
- [1501](bug-1501-state-values-exceed-memory.md): the layer rule's values for many initial states caused a refusal
- [1502](bug-1502-parallel-copies-exceed-memory.md): parallel copies of large files took a worker beyond its `--memory`
- [1503](bug-1503-unrolled-run-reenters-layer-rule.md): an unrolled run entered the layer rule again after its return, and hid the switch
- [1544](bug-1544-slurm-full-shared-disk-loses-layers.md): under Slurm, a full shared disk let the requeue erase every saved layer
- [1523](bug-1523-default-rule-for-long-strings.md): the default layer rule had larger errors for long strings
- [1560](bug-1560-factors-crash-in-prepared-eigenstates.md): a correlation in Pauli eigenstates that are given as Bloch vectors crashed the process
- [1681](bug-1681-long-commutator-is-slow.md): the gradient of a long generator at the angle 0 took 170 times as long as in 0.8.0
- [1640](bug-1640-swapped-directory-is-called-outdated.md): `machine start` called the latest directory outdated after it had swapped paths with its original
- [1641](bug-1641-live-coordinators-overwrite-backup.md): a backup imported the deletion of its job from a deleted cluster's coordinators
- [1642](bug-1642-extension-gives-up-previous-result.md): `extend` after a cancellation gave up an operator whose disks were missing
- [1643](bug-1643-older-copy-takes-open-files.md): an older copy took the coordinators' open files after a move of the parent directory
- [1620](bug-1620-full-disk-loses-failure-domain.md): after a disk had been full, saved layers kept losing their copy in its failure domain
- [1621](bug-1621-replacement-copy-is-deleted.md): the copies that were to relieve two full disks were deleted as surplus
- [1622](bug-1622-competing-copy-stays-in-one-rack.md): competing copies put every saved layer into one failure domain
- [1623](bug-1623-dropped-reports-leave-unknown-files.md): dropped reports leave unknown files after a change of leader
- [1504](bug-1504-switch-needs-memory.md): with many initial states, the switch to the layer rule needs more memory than single gates
- [1660](bug-1660-slowest-disks-count-as-hung.md): disks below 0.35 MB/s count as hung
- [1440](bug-1440-drain-lacks-space.md): a drain lacks space although the remaining disks could hold all copies
- [1682](bug-1682-distant-correlation-from-singlets.md): a term budget met its tolerance falsely for a distant correlation from singlets
- [1684](bug-1684-distant-correlation-from-neel.md): a term budget misses a distant correlation from the Neel state by 1.2 bars
- [1661](bug-1661-thread-start-under-address-limit.md): under `ulimit -v`, a failed thread start paused or ended a job
