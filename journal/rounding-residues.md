# Rounding residues at cutoff 0

## Problem

Terms that cancel exactly, as in every Toffoli gate, left about 1e-17, which cutoff 0 stored and branched. A ladder of 11
Toffoli gates on 13 qubits ended with 217,197 terms, of which 202 are real.

## Options

- **A floor under the cutoff**, such as 1e-14 of the norm. It also drops real terms, without a bound on their number, and
  cutoff 0 would no longer be exact. Not built.
- **A relative test alone**: clear a sum that is a few ulps of its addends. An addend that is itself the result of a partial
  cancellation has a larger relative error, so some residues would pass and multiply. Not built.
- **Both conditions** (kept): a rotation clears a sum that is below 2^-16 of its addend and below 2^-46 of the observable's
  norm. A tiny term that does not come from a cancellation is kept. The ladder ends with 202 terms.

The test runs only if the cutoff is below 2^-46 of the norm, and only from arithmetic version 2.
