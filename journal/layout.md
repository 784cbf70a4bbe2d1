# Layout and names

A review of 0.2.0 found a flat coordinator directory of 77 files and more than 20 private terms. The moves came first, as
one commit, so that later work would not spread over the old files.

- `coordinator/` has `state`, `scheduler`, `metadata`, `requests` and `runtime`; `circuit/` has `model`, `job_file` and
  `qasm`. `http/` and `logging/` left `protocol/`. Tests of the whole engine are in `tests/engine`, and its benchmarks in
  `benchmarks/engine`.
- Renamed: lane to term batch, wave to exchange batch, window to scaling span, fold to scaling pass, level to magnitude
  bucket, class to component, `Tally` to `StepTotals`, `NormLedger` to `NormBalance`.
- "Pilot" stays where users see it (`--pilot-seconds`), since a pilot run is a standard term and scripts use the option.
  The stored field `ledger` keeps its name, so that checkpoints open unchanged.

Older journal entries use the old names.

## Release 0.3.0

The engine's directories included each other through the files in their parent. Those now lie in `state/`, `peers/`,
`operator/` and `steps/`, and only `Propagation` remains above them. The structure test finds any cycle between
subdirectories, so it needs no list of layers. It at once found another in the compiler.

### Missed: src/ at most 5% larger than at 313fcf2

It is 21% larger. Lines of C++:

| Part | 313fcf2 | 34befef | 01c8592 |
|---|---|---|---|
| Streamed rounds and their kernels | 891 | 5,119 | 5,347 |
| The rest of the engine | 18,429 | 20,872 | 21,613 |
| Partitioning | 1,492 | 2,188 | 2,409 |
| Coordinator, worker, job and forecast | 14,206 | 16,424 | 16,545 |
| Circuit, compiler and Pauli algebra | 15,461 | 16,438 | 16,680 |
| Unit tests | 7,179 | 8,976 | 9,368 |
| All | 70,761 | 83,521 | 85,508 |

At 313fcf2, some streamed kernels count as the rest of the engine. Three attempts did not offset the new code:

1. **One of each algorithm:** GF(2) elimination, mode products, the tableau, group closure, the evaluator's checks and
   the evolution of states. The copies were short, and their shared interfaces took back most of the saving. The review's
   estimate of 100 lines for the states was too high: both models keep their own numbering and storage.
2. **Dead code and twins,** from a reading of the engine and the scheduler, and a search for repeated lines. That found a few small functions.
   Runs of six lines that repeat are nearly all declarations of the same shape.
3. **Scheduler rules without a gain in the simulator** ([plan-once.md](plan-once.md)). The scheduler lost 75 lines.

The growth is function: streamed rounds gained orbits, compact keys and several workers. A large cut needs one exchange
for all three kinds of round, or no indexed rounds. Neither was tried.
