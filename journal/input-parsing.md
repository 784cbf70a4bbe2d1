# Input parsing

## Problem

A small job should finish in under 50 ms and a circuit of a million gates should compile in under 2 s, so reading must
take well under a second. Every error must name the file, the field and the value, and the coordinator parses text from
any user, so a short input must not cost unbounded time or memory.

## Choices

- **simdjson's DOM for JSON.** A field holds a pointer to its parent, and the path is formatted only for an error. simdjson
  reports no position for a syntax error, so a failed parse is repeated with nlohmann's SAX parser, which gives the line,
  column and path. nlohmann alone was not timed.
- **PEGTL for OpenQASM, with actions and no syntax tree.** Expressions compile to postfix code. Each gate definition
  carries its rotation count and expansion cost, so 90 doubling definitions are refused before anything is expanded.
- **Gates as projector expansions.** A controlled gate is exp(-i angle x product of (1 - P) / 2), which gives commuting
  rotations that fit in one round: 7 for `ccx`, where `qelib1.inc` has 15 gates that are 29 rotations.
- **A defined gate is one gate up to 256 rotations.** Qiskit writes `ryy` and Pauli evolutions as definitions, inside which
  a weight limit must not apply. It also writes whole Trotter steps as definitions, inside which a limit must bound growth.
  The threshold is a judgement, not a measurement: a CNOT ladder for a string of weight 13 has about 80 rotations.
- **The Hubbard interaction is one ZZ rotation.** The two single-Z terms sum to the particle number, which is a global
  phase for every initial state that a model can have. The layers of a default 12x12 model equal the `hubbard` workload's,
  gate for gate and bit for bit.

## Measurements

`read_job_file` in a fresh process, two runs each, on a 32-core virtual machine with a load average of about 7:

| Input | Milliseconds |
|---|---|
| `hubbard`, 1,200 gates (one run) | 0.4 |
| 1e6 rotations in layers | 577, 687 |
| 1e6 `cx` in layers | 804, 811 |
| 1e6 gates of OpenQASM, `cx` and `rz` | 599, 566 |
| observable of 1e5 terms of weight 8 | 121, 107 |
| 1,000 points of 1,000 parameters | 117, 171 |

The profile of the million-gate cases is flat, with no function above 9%. About half of the time is in the kernel, on first
touches of the memory of `Job`: a `cx` is three rotations, each with its own allocation. Huge pages for the heap
(`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) made one run slower, at 2,018 ms. The next step would be a flat array of
factors in `Job`; it was not tried.

## Failures

- `Semicolon` was first a type derived from `Required<Symbol<';'>>`. PEGTL selects control hooks by exact type, so a missing
  semicolon backtracked and gave the wrong message. It is now an alias.
- libFuzzer under AddressSanitizer and UBSan ran 2.4 million inputs in 10 minutes with no finding.

## Large jobs through a cluster

Of all features, large files had the widest gap between `run` and one worker, since the client, the coordinator and the
worker each parse them. For an observable of 100,000 terms a third of the whole `run` was the sort that merges equal
strings, which followed two pointers for each comparison. Sorting by a packed prefix of four factors took it from 1,010
to 290 profile samples. The gap is still 0.25 s, and 0.2 s for 2 MB of OpenQASM, whose profile is flat.
