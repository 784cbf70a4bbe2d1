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
