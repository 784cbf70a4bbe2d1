# Following the manual as a new user

## Method

A model that had written none of the code followed the README and the manual on a clean clone of f9ae82b, on a 32-core
machine at a load average near 100. Times are single runs.

| Step | Outcome |
|---|---|
| `make run JOBS=6` | 73 s with a partly warm compiler cache; the example took 2.0 s. The system packages were already installed |
| `pip install .` in a new environment | 7 minutes on 6 cores, since it compiles everything again |
| 4x4 Hubbard quench with two holes, U = 8, t' = -0.25, second order | Cutoffs 1e-5, 3e-6 and 1e-6 agree within 1.7e-3 up to time 0.3. The plot was readable. `points` was identical under `run` and on four workers |
| The same on 8x8 and 12x12 at 1e-6 | 0.2136874 on both, with 2.26 million terms |
| L-BFGS-B on a 6-qubit Heisenberg chain, 36 parameters, cutoff 1e-9 | 55 evaluations in 3.3 s. The final energy was within 2e-11 of Qiskit's, and a cluster gave the same bits |
| Job commands, exit codes and the fields that scripts read | As documented: a refusal and `resume`, all workers killed and `cluster up` again, `cancel`, `--from-start`, `--user`, tokens |
| `--help` of every command | Complete, but see `plot` below |
| A job file saved in 48 ways, and an OpenQASM file in 11 | No misreading. Every rejection named the file and the cause |

## Faults found and fixed

- **A memory refusal gave a wrong count.** `ansatz` with 12 MiB was "the step after layer 0 would grow from 42972 terms",
  although that operator has 176. The count was read after the folds within the step. The tests had used only Hubbard
  steps, which have one fold.
- **`Objective` optimized only the first of a model's initial states**, without saying so. It now refuses such a job, as
  it did for `initial_states`. A path in place of the job raised `AttributeError`.
- Python did not expand `~`, which the README's cluster directory uses.
- Without the Python package, `paulimesh plot` ended in the interpreter's import error.
- The summary plot drew one legend three times, over the data.
- The last progress line said "0 terms".
- The README installed no Qiskit before its Qiskit example, and no page showed a doped state or how to converge one.
  docs/tutorial.md does, and a test runs its commands.

## Left as it is

- The spread of a convergence table covers all cutoffs, so a coarse one hides the agreement of the fine ones. The first
  attempt, with 1e-4 in the list, agreed for only three steps. The tutorial says so.
- `truncated_l1` was 1.5e-7 for a gradient job whose observable no gate touches. It is a valid upper bound.
- A client command waits its whole `--timeout` of 20 s for a cluster that is down.

## Second pass, for 0.2.0

Another model that wrote none of the code followed the README on a clean clone of 8369045, and repeated `make run` and the
quench at bbc565f. No step failed or differed from the manual. Times are single runs on a shared machine.

| Step | Outcome |
|---|---|
| `pip install ".[qiskit]"`; `make run JOBS=4` | 4.6 minutes on 6 cores; 100 s with a partly warm compiler cache |
| 6x6 quench with four holes, U = 8, t' = -0.25, two observables, on four workers | Cutoffs 3e-6, 1e-6 and 4e-7 agree within 3e-3 up to time 0.35, and the density within 3.3e-4. The plot was readable, and `points` equals that of ceb99fb |
| `estimate` of that job | 16.6 million terms; it had 17.2 million |
| L-BFGS-B on a 6-qubit Heisenberg chain, 36 parameters, cutoff 1e-9 | 69 evaluations in 1.3 s, and in 4.9 s on the cluster with the same bits. The energy was within 3e-10 of Qiskit's |
